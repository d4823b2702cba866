# record-3. PostgreSQL voted on a server that had stopped syncing

**How it showed.** After a reload with `fsync = off`, the store went on voting and reporting outcomes as applied.

**Cause.** The setting was read only by `Open`.

**Fix.** It is read just after each `PREPARE TRANSACTION`, each outcome and each inspection, in the same round trip (`readFsync`, in `store/postgres/standby.go`). The reservation store reads it in each batch (`batch.sql`).

**Tests.** `TestNoVoteRestsOnAServerThatHasStoppedFlushing` (both PostgreSQL stores).

**Cost.** One more statement in each of those. While `fsync` is off the service votes no, and reports no outcome as applied.
