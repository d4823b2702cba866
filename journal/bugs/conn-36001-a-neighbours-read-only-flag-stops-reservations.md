# conn-36001. Through PgBouncer, a read-only flag that another client leaves stops reservations

**Open.** It was found by giving reservations the test of [report-26004](report-26004-a-neighbours-read-only-flag-stopped-the-store.md).

**How it shows.** Another client of the same pool runs `SET default_transaction_read_only = on`. Every batch that gets that session fails with SQLSTATE 25006, until the pooler closes it. Nothing is lost, and no lock is kept.

**Cause.** A batch is one `CALL` that commits by itself, so its transaction has the session's access mode.

**Why it is still open.** No statement can come before the `CALL` in its round trip. The procedure must begin a writable transaction itself when only the session is read-only, as it does for the isolation level, and the store's other statements likewise. That changes the routines, which an owner must then migrate, and was not attempted.

**Workaround.** Give the service a pool of its own in PgBouncer, or connect directly.

**Test.** `TestAPoolersSessionThatWasLeftReadOnlyStopsNoStore/reserve`, marked as expected to fail.
