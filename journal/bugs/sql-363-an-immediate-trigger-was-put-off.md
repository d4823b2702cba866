# sql-363. In PostgreSQL, a joined call's immediate trigger was put off with a deferred one of its name

**Fixed.** The store names only the triggers of tables that the work has written, and defers them again with `ALL` if that is exact. Otherwise it leaves them to the vote, and refuses a further database transaction with advice to rename; see [the journal](../real-session.md). Its tests pass. The rest of this file is how it stood at `28b0bb78`.

**How it showed.** Found from a lead of the tester of the Go client. Two tables had constraint triggers of one name. One was `INITIALLY DEFERRED`, and the other only `DEFERRABLE`.
From the work's second database transaction on, both ran at its end. So a statement missed a row that the immediate one should have added, and its result committed.

**Cause.** The store runs deferred triggers by name, and then defers them again. A name stands for all of a schema's constraints that have it, and the server has no other way to pick one.

**Fix.** The service votes no, and says what to rename, if the work has written a table with such an immediate constraint (`refuseNamesakes`, in `store/postgres/admit.go`).

**Test.** `TestAnImmediateTriggerIsNotPutOffWithADeferredOneOfItsName` (`store/postgres`).

**Cost.** One of the two needs another name. Where there are deferred triggers, a joined part's vote reads the constraints once more.

**Attacked** by a tester, on real processes. Deleting the parent row of a `DEFERRABLE` foreign key with such a name was put off, and not refused. Now a write to the parent counts too (`TestAForeignKeyIsNotPutOffWithADeferredTriggerOfItsName`), even an insert. Nobody has attacked this last change.

**Still open.** That tester also found that a constraint which is not deferrable, such as a `CHECK`, fails joined writes to any table if it has a deferred trigger's name. The error is `constraint "…" is not deferrable`, and nothing is applied. Rename one of them.
The server refuses to defer such a name again, and to leave it out would run the trigger at the wrong time, so no small fix was safe. `TestACheckWithADeferredTriggersNameDoesNotFailOtherWrites` is marked as expected to fail.
