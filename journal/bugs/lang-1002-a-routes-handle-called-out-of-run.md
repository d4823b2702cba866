# lang-1002. A call through a route's handle outlasted the abort of its `run`

**Fixed.** The outside search of the libraries found it. In TypeScript and Python the client was told *aborted*, and the other service kept the invoice.

**Cause.** A handle with no scope sent its calls unchecked, and `run` did not mark the request around it.

**Fix.** A request knows its tries, in all three libraries. Its statements, calls and further transactions are refused meanwhile, and a refusal fails every try that it can name. Letting a request begin several transactions at once was tried, but a worker of that request could then commit for the function.

**Test.** All four languages run [one table](../../sdk/testdata/places.txt).

**Cost.** What a request does beside its `run` needs `outside`.
