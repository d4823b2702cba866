# guard-2104. After a cancellation from another copy of the folder, `add` issued revoked keys and hung

**Fixed.** Found by the attack on the fixes of credentials and commands.

**How it showed.** It waited for machines that every acceptor turned away.

**Cause.** [ops-1003's fix](ops-1003-a-cancelled-machine-joined.md) ended those acceptors' terms, and `add` read only its own copy.

**Fix.** `add` first learns the cluster's list, and passes over a number whose term has ended.

**Test.** `TestACancellationIsFinishedByRunningItAgain` (`cmd/keelwright`).

**Cost.** None.
