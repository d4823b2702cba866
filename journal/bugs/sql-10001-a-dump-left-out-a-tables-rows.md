# sql-10001. A store was admitted although a dump had left out one table's rows

**Fixed** in all three SQL stores. It was a wrong answer.

**How it showed.** With the rows of `keelwright_claim` gone and all others kept, the service started, and a key that had committed was applied a second time.

**Cause.** The acceptors know a store by its identity and its marks, which are floors, and by its last second of commits. Nothing vouched for the other tables.

| table left out | what followed |
| --- | --- |
| `keelwright_claim` | A used key ran again, in each store. By reading, tickets, results and slots were lost too. |
| `keelwright_fence` | By reading, an applied part that a mark covered would be called lost. |
| `keelwright_register` | By reading, promises were forgotten. That matters only for a part that is held or prepared again. |
| `keelwright_reserved`, `keelwright_locks` | By reading, held reservations or their locks were gone. |
| `keelwright_clock` | No claim expires, so no answer is wrong. The log now says what to do. |
| `keelwright_log` | The store answers nothing, and is never admitted. |
| `keelwright_floor`, `keelwright_format` | The store was refused already. |

**Fix.** Each table of the first four rows has a witness, which is a row that never goes (`store/internal/sqlstore/witness.go`). A floor at epoch 0 says that they were all there. `Identity` refuses a store that has that floor and lacks a witness, at a start and every five seconds. Its error has the statement by which an operator accepts the loss.
Tables that are new, [blank](adopt-6-tables-from-a-dump-did-not-open.md) or an earlier release's have no such floor, and get both. No release reads these rows otherwise, so the format is the same.

**A wrong guess.** The floor at first had a fixed value. But the guide to changing stores copies the floors to other tables, which were then refused. It now has a hash of the tables' names. That guide also waited for an empty fence, and now passes over the witness.

**What it cannot show.** A dump from before the first start of this release has no witness. And a table that comes from an older backup than the others, or that has lost only some rows, has one. The first of those is [lead-28006](lead-28006-one-table-from-an-older-dump.md).

**Test.** `TestAStoreIsRefusedIfADumpLeftOutATablesRows`, in each store.

**Cost.** One query every five seconds, and in MariaDB and MySQL a look for maintenance before it. A booking costs no more.
