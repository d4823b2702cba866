# sql-364. In PostgreSQL, a deferred trigger that another sets off runs too early

**Open.**

**How it showed.** Found from a lead of the tester of the Go client. An order's deferred trigger added a line, and then spent a budget. The line's deferred trigger checked the budget.
Alone, the check runs last and refuses the order. Joined, it ran as the line was added, and the order committed.

**Cause.** Short of ending the transaction, the server runs deferred triggers only for `SET CONSTRAINTS IMMEDIATE`. Whatever they set off is then immediate too.
By reading, a handler's vote and the reservation store, which use that statement as well, do the same.

**What is left.** No fix has been tried, for lack of time. To refuse every deferred trigger that may reach another would also refuse harmless ones, such as one that updates its own table.
A trigger of the store's could run first and defer the others again, but the store would then have to repeat that until none is waiting, which the server does not show.

**Test.** `TestADeferredTriggerWaitsForTheOneThatSetItOff` (`store/postgres`), which is expected to fail.
