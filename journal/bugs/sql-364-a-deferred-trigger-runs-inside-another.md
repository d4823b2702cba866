# sql-364. In PostgreSQL, a deferred trigger that another sets off runs too early

**Fixed.** `PREPARE TRANSACTION` runs the last transaction's deferred triggers, a cascade in an earlier one is refused, and so is a reservation that reaches one; see [the journal](../real-session.md#deferred-triggers-at-the-vote-sql-364). `TestADeferredTriggerWaitsForTheOneThatSetItOff` and `TestNoDeferredTriggerRunsBeforeItsTime` pass. The rest of this file is how it stood at `28b0bb78`.

**How it showed.** Found from a lead of the tester of the Go client. An order's deferred trigger added a line, and then spent a budget. The line's deferred trigger checked the budget.
Alone, the check runs last and refuses the order. Joined, it ran as the line was added, and the order committed.

**Cause.** Short of ending the transaction, the server runs deferred triggers only for `SET CONSTRAINTS IMMEDIATE`. Whatever they set off is then immediate too.
By reading, a handler's vote and the reservation store, which use that statement as well, do the same.

**What was tried.** Both were run on PostgreSQL 15, and neither was kept.

- `runDeferred` made one name immediate at a time, in several rounds. That refused the order above, in a database transaction of its own. But triggers then run in the order of their names, and not of their events.
  A debit followed by its check, which is refused alone and by the present code, committed. Nor did it help a call's last statement, whose triggers run at the vote.
- A deferred trigger on a table of the store's ran first, deferred all the names again, and queued itself for the next round. This was built in SQL only. With two rounds it refused both cases.
  With one round the check was still waiting, and the server does not show when none is. With its row inserted after the order's, the check ran too early again.

**What is left.** The second way may work. It needs a new table that every role can write, a row in it before each transaction's first write, a rule for when to stop, and the same at every vote. That has not been built.
To refuse every deferred trigger that may reach another would also refuse harmless ones, such as one that updates its own table.

**Test.** `TestADeferredTriggerWaitsForTheOneThatSetItOff` (`store/postgres`), which is expected to fail.
