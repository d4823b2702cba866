# core-19. A successor said *expired* of an epoch that was lost

**How it showed.** In the simulator, a group lost two disks and was retired. A client was then told *expired*, which means decided long ago, of a transaction that was never decided.

**Cause.** A successor counts the epochs that it has no list for as closed, so the retention ran for them too.

**Fix.** It tells a client nothing of an epoch whose list is missing in an unrecoverable series (`tell`, in `acceptor/recover.go`).

**Test.** `TestASuccessorDoesNotSayExpiredOfAnEpochThatWasLost` (`internal/protocol`).

**Cost.** Such a lookup returns *unknown* for good, as it did before the retention had passed.
