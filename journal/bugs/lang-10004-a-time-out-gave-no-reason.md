# lang-10004. In Java, a step's time-out "gave no reason"

**Fixed.**

**How it showed.** A function let the exception of a step that had timed out propagate. The abort said "the application gave no reason".

**Cause.** The library passed on only the service's own words, and a service that does not answer has none. Python and TypeScript send the error's message too.

**Fix.** So does Java, and the abort names the service and the cause.

**Test.** `ClientTest.aStepThatTimesOutIsNamedInTheAbort`.

**Cost.** None.
