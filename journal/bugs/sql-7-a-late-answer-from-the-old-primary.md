# sql-7. A late answer from a dead MariaDB primary counted as a vote

**How it showed.** The answer to `XA PREPARE` was delayed across a failover. The store voted prepared, and `Commit` returned `ErrLost`.

**Cause.** Whether to wait for a standby was one flag for all connections, and another part had set it from the new server.

**Fix.** The flag is gone. The answer to `XA PREPARE` or `XA COMMIT` itself says whether that server has a standby.

**Tests.** `TestALateAnswerFromTheOldPrimaryIsNotAVote` (`store/mysql`).

**Cost.** None.
