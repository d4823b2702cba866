# sql-1016. An open `sql.Tx` and `Commit` took a request's context in the middle of `Run`

**Fixed.** Found by the outside search of SQL in Go.

**How it showed.** The function of `Run` wrote through the request's own transaction, and one order made five bookings. A `Commit` with the request's context outlasted the abort.

**Cause.** Only `CheckOutside` looked at the request's runs, and those callers used `Unjoined`. So did the embedded store's `Update`. And a refusal that the function ignored let it commit without that write.

**Fix.** `Unjoined` has the test, so every caller makes it. A plain transaction remembers the context that it began with, for statements that have none. A refusal fails each try that the request is in.

**Test.** `TestNothingCommitsByARequestsContextInTheMiddleOfRun` (`verify/e2e/middleware`).

**Cost.** A request that makes several transactions at once, one of them with `Run`, must give them `Outside`. Those cannot be told from the slip.
