# small-38003. A SQL store is served though one of its tables lacks some rows

**Open.** It is what remains of [lead-28006](lead-28006-one-table-from-an-older-dump.md), by reading, and a test shows the first case.

**How it shows.** A key can commit twice, with no warning, if an operator does one of these to the store's own tables.

- Deletes or leaves out some of a table's rows, and keeps its witness.
- Loads one table from a dump that is younger than the service's last routine check, so from its last five seconds.
- Loads only the reservations' `keelwright_log` from an older dump. That table has no witness, and the effect was not traced.

**Cause.** Nothing records which rows a table should have. Claims expire and parts are pruned, so a row that is missing looks like one that the store has removed.

**A fix** would keep a checksum of each table that every commit changes, in lanes so that commits do not wait for each other, and read each whole table at a start. It was not tried.

**Test.** `TestAStoreIsRefusedIfATableLacksSomeRows` (`store/postgres`).
