# shard-2104. A table that is declared after the split has no guard

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** A handler wrote another shard's row in a new table, and committed.

**Cause.** The guard was added once in each tenure.

**The first fix** had a shard look every two seconds, and a table was unguarded for that long.

**Fix.** Keelwright writes nothing to a table that lacks its guard, once any slot is not open at the shard.

- **Work** is checked at its vote. Adding a trigger waits for the table's writers, so a guard that is there by then has seen every write. PostgreSQL asks the catalog, and reads its table of locks only if some table lacks one. MariaDB and MySQL go by the survey, which the vote confirms anyway. The try is a conflict, and has the guard added at once.
- **An ordinary statement** in Go looks first, and adds the guard. A library runs a statement that its agent has given it, which waits. That needs no agent at the time. Java and TypeScript run it as a connection is taken, and Python before each transaction.
- **A drain** looks too, for a table that was made while every slot was still open.

**Rows that came first.** A migration can fill a table before it is declared, and another program can write at any time. No code of ours runs before those, as for a whole database in [lang-4005](lang-4005-a-new-shard-took-others-rows.md), and the rule is the same. The guard is added for inserts and updates, and the absent slots are searched. If they have a row, the table stays refused and that row is named. The trigger for deletions comes last, so it marks the search as done, and until then the operator can delete the row.

| option | why not |
| --- | --- |
| An event trigger in PostgreSQL, which adds the guard within the migration. | It alone would stop other programs too. But only a superuser can make one, a shard needs none today, and MySQL has no such thing. |
| Refuse all work while any table lacks its guard. | One forgotten grant would stop the shard. Ordinary statements are refused so, since at a shard they are only those marked as outside. |
| Have a library ask its agent. | Its ordinary statements would stop whenever the agent is away. |

**Tests.** `TestATableThatLosesItsGuardSoonHasItBack`, and `new_table_test.go` beside it (`verify/e2e/shards`), in each SQL store. `TestEveryLanguageCanBeAShardAndCallOne` has the libraries.

**Cost.** Only shards pay. A part takes two more round trips in PostgreSQL, and none in MariaDB and MySQL. An ordinary statement takes a look at the catalog. Until its first move, a first shard also reads its slots for each. A rebuilt table is searched once, by the index that a move needs.
