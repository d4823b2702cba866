# limit-10. In MariaDB, a handler's locks could end before the outcome

**Fixed.** The review of the documents' warnings found it: a voyage was cancelled while a booking that had locked it was held. What a restart of the server still frees is [sql-5](sql-5-locks-end-before-the-outcome.md).

**Cause.** At READ COMMITTED, MariaDB frees shared locks at `XA PREPARE`. After a restart, neither server locks a row that was locked and not changed. Joined calls were guarded against both, and handlers and steps were not.

**Fix.** A handler's or a step's statement is refused if it asks for a shared lock, itself or in stored code that it names. If it may run code that the store cannot read, its transaction is begun again at SERIALIZABLE, where the vote frees nothing.
A part notes the server's life, as joined work does, if it may have made a locking read, or has made a write that is not seen to have changed a row. After a restart the service prepares nothing until that part has its outcome.

**Rejected.** To refuse unread code would stop plain programs: it is enough to use a view without `SHOW VIEW`, or a table that has the name of another database. To note every part would make each restart stop the whole service for parts that have lost nothing.

**Cost.** A handler that takes a shared lock must use `FOR UPDATE`. One that names unread code runs twice, and its reads lock. A replica's first such step is tried again by its client, and the reads of all its later steps lock. Both need `binlog_format = ROW`, as the guide already asks.
A part that is noted writes one more row, in the same round trip. An earlier release ignores that row and prunes it, so no format changes.

**Tests.** `TestAHandlersLockLastsUntilTheOutcomeOrIsRefused` and `TestAHandlerKeepsARowThatItOnlyLockedAcrossARestart` (`store/mysql`).
