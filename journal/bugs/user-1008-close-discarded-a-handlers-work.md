# user-1008. TypeScript's `close` discarded a handler's work before its vote

**Fixed.** The trial of the guides as a new user found it. A service that was stopped gracefully aborted its transactions.

**Cause.** It waited for handlers, and the vote comes afterwards on the same connection.

**Fix.** It also waits for the loans, as Python does.

**Test.** "close lets a handler's work reach its vote".

**Cost.** None.
