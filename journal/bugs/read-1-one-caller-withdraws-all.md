# read-1. One caller that gave up on a survey withdrew everybody's question

**Fixed.** The review of the design found it by reading `store/mysql/rounds.go`.

After a migration, the transactions that need a new survey of the catalog share one round. If one of them gave up while that round was
still queued, the round never ran, and the others waited for up to ten seconds with their locks.

**Cause.** A caller found its own question by its address. The survey's question is `struct{}`, and Go may give all such values one address.

**Fix.** Each question has a number. It costs nothing.

**Test.** `TestACallerThatGivesUpWithdrawsOnlyItsOwnQuestion`.
