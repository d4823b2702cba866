# lang-2101. A library believed receipts that came with a server error

**Fixed.** The check of the libraries' fixes found it. It is [sql-1015](sql-1015-an-answer-changed-after-its-receipts.md) in the libraries.

**Cause.** `called` had no status.

**Fix.** Each library sends it, and the agent judges it as Go does.

**Test.** The conformance case "a server error that a proxy puts on a good reply aborts".

**Cost.** A field of `called`, which older agents accept.
