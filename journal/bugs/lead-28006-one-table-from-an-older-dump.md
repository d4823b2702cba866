# lead-28006. A SQL store with one table from an older dump was served, and a key committed twice

**Fixed** for the store's tables that have a witness. The search of suspected wrong answers at `aeb32630` found it.

**How it showed.** `keelwright_claim` was loaded from a dump that was six seconds older than an order. The service started, `keelwright key` said *not committed*, and a retry committed again.

**Cause.** A table's [witness](sql-10001-a-dump-left-out-a-tables-rows.md) never changed, so every dump of it had one.

**Fix.** Each witness has a counter, and so have the floors. The routine check, every five seconds, raises them all in one transaction, and tables whose counters differ are refused (`store/internal/sqlstore/counters.go`). The error names the table, and has the statement that accepts the loss.

| choice | why |
| --- | --- |
| An idle store raises them too. | Otherwise a dump of any age would pass if the service had been idle since, taken one order, and stopped before its next check. |
| A counter is raised only from the value that was read. | A table that is put back in between keeps its evidence. |
| A start raises nothing. | It must not wait for a lock that a held part may have. |
| They use columns that exist. In PostgreSQL's fence, which has none, the counter is the key of a second row. | An earlier release opens the tables as before, and leaves the counters equal. |

**What is left** is [small-38003](small-38003-a-table-that-lacks-some-rows.md):

- A table from a dump that is younger than the last check, so from the service's last five seconds, or from a time when only an earlier release ran.
- A table that lacks only some rows. That looks like one whose owner has deleted them, and only a checksum in every commit could tell.
- The application's own tables, and the reservations' `keelwright_log`, which have no witness.

**Test.** `TestAStoreIsRefusedIfOneTableIsFromAnOlderDump`, in all three SQL stores, with two replicas.

**Cost.** Each replica writes four small rows every five seconds, even while idle. PostgreSQL does not wait for that commit, and MySQL syncs it. A booking costs no more. A dump that is not of one moment can now be refused.
