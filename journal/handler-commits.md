# A handler that ends its own transaction

An ORM wraps each write in `BEGIN` and `COMMIT` by default. In PostgreSQL that committed the handler's change and the part's fence row.
The store noticed afterwards and voted no, so the client was told that nothing was applied. It must be prevented, since nothing can undo it.

## PostgreSQL

| option | verdict |
| --- | --- |
| Parse the handler's SQL | It needs a lexer for every kind of quoting, and a mistake in it lets a commit through. |
| A cursor `WITH HOLD` whose query fails when `COMMIT` runs it | It needs no schema, but `CLOSE ALL` would remove it silently. |
| A deferred trigger on the fence row | Chosen. What disturbs it, `SET CONSTRAINTS ALL IMMEDIATE`, makes the vote no. |

Only the last was built. The trigger fails unless the store has just changed a setting of its own. That setting is sent on connecting, so
`RESET ALL` leaves the guard on.

A trigger cannot stop `ROLLBACK`, after which each statement would commit by itself. So a handler's connection is read-only by default, and
its `Tx` sends nothing once the server reports that the store's transaction is over. That leaves one call which both rolls back and says
`READ WRITE` or `AND CHAIN`. The server cannot refuse that, so `Tx` does, by a regular expression. The first draft looked only for `ROLLBACK`
and `ABORT`, but in a failed transaction `COMMIT` rolls back too.

The test has eighteen ways to end a transaction, each as plain calls and as a batch. These guards are against mistakes. A handler that sets
out to defeat them can do so, just as it can open a connection of its own.

## MariaDB

The guess was that an implicit commit would be the same defect. It is not. Inside an XA transaction the server refused `COMMIT`, `ROLLBACK`,
`BEGIN`, `CREATE TABLE`, `TRUNCATE`, `LOCK TABLES` and a procedure that commits, and after a deadlock it refused further writes. The store only
makes that error clear.

There was a different hole. A goroutine that outlived the handler could run a statement between the store's `XA ROLLBACK` and the
connection's return to the pool, and that statement committed. The `Tx` and its prepared statements now close when the handler returns.

A write to a MyISAM table is kept whatever the outcome, since that engine has no transactions. The documents have always required InnoDB,
but at first the store did not check it. We saw a write survive the rollback with MyISAM, MEMORY and Aria, even with Aria's default of
`TRANSACTIONAL = 1`.

| option | verdict |
| --- | --- |
| Have the server forbid the write | We know of no such setting. `enforce_storage_engine` governs only how tables are made. |
| Look at each of the handler's statements | It needs a parser, misses triggers and procedures, and costs every commit. |
| Refuse at `Open` a database that has such a table | Chosen. It prevents the usual case, for one query at start-up. |
| Read the warning 1196 after `XA ROLLBACK` | Chosen too, for tables that are made later or are elsewhere. It adds a round trip to a rollback, and none to a commit. |

The second check only reports the damage. The vote is then not a conflict, since the client would try again and repeat the write.

**Commits.** The trigger is in `0641002`, and the checks of MariaDB's tables in `3978af3`. The other options were only argued.
