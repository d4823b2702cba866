# limit-10. In MariaDB, a handler's locks could end before the outcome

**Open.** It is fixed except for a shared lock in code that the store cannot read. The review of the documents' warnings found it: a voyage was cancelled while a booking that had locked it was held.

**Cause.** At READ COMMITTED, MariaDB frees shared locks at `XA PREPARE`. After a restart, neither server locks a row that was read `FOR UPDATE` and not written. Joined calls were guarded against both, and handlers and steps were not.

**Fix.** A handler's or a step's statement is refused if it asks for a shared lock, itself or in stored code that it names.
A part that may have made a locking read notes the server's life, as joined work does, so after a restart the service prepares nothing until that part has its outcome.
To note every part was rejected, since each restart would then stop the whole service for parts that have lost nothing.

**What is left.** A joined call is also refused if it runs code that is built as it runs, or that the service's user may not see. A handler is not, since it has no other isolation level to turn to, and every handler that uses `EXECUTE` would stop working.
Nor is a part noted for a row that it locked by a write which changed nothing, or by the check of a foreign key.

**Cost.** A handler that takes a shared lock must use `FOR UPDATE`. One that makes a locking read writes one more row, in the same round trip. An earlier release ignores that row and prunes it, so no format changes.

**Tests.** `TestAHandlersLockLastsUntilTheOutcomeOrIsRefused`, in which built code is marked as a known bug, and `TestAHandlerKeepsARowThatItOnlyLockedAcrossARestart`.
