# MySQL as it is deployed

## The problem

The store took only MySQL 8.4, with a plugin and `disabled_storage_engines`. Both need a restart, and a managed server may offer neither. Each stood for a guard, so neither could simply be dropped.

## Tables that no abort can undo

A vote cannot mend a write to MyISAM, since a vote of no brings about the abort that leaves it behind ([sql-19](bugs/sql-19-tables-without-transactions.md)). So the server must refuse the write, even to a table that is newer than the transaction.

| option | verdict |
| --- | --- |
| Rely on the survey. | A migration can overtake it. |
| Lock and describe each table before each statement. | That was the design at `28b0bb78`. It was dear, and [never complete](mariadb-checked-at-open.md). |
| `enforce_gtid_consistency = ON`. | Chosen, beside the old setting. The server then refuses such a write in a transaction that has written to InnoDB, and each of ours begins with a row of the store's. It needs no restart and no GTIDs, and every server that uses GTIDs has it. |

That check is made as the statement is logged. So a server with no binary log still needs `disabled_storage_engines`.

## The plugin

After each vote and outcome the store asks whether the server waits for a standby. A statement fails if it names a variable that does not exist, and a session that has prepared can read no table. So the plugin had to be there.

Now each session asks which plugin its server has, as it connects. That may be the older one, which says *master*, and which the store could not use before. What is left is to notice one that comes later.

| option | verdict |
| --- | --- |
| Count `INSTALL PLUGIN` as a migration. | The count comes before the prepare, and an outcome has none. |
| End the batch with a statement that names the variable, and take its error for the answer. | An error ends the batch, so only one of the two names could be tried. |
| Name both variables in `SET_VAR` hints, and read the warnings. | Chosen. The server warns of each, with one number for a variable that it does not know and another for one that takes no hint. Any answer but two of the first leads to an inspection. |

It costs a server with no plugin two small statements after each vote and each outcome, and no round trip. With `max_error_count` below 2 the warnings do not show, so each vote is inspected and each part takes a new connection.

## Versions

The store accepts 8.0.33 to 9.6, the oldest patch of 8.0 and the newest release that we tested. MySQL made XA safe against a crash only in 8.0.30. The one statement that differs is `SHOW BINARY LOG STATUS`, which 8.0 calls `SHOW MASTER STATUS`.
CI runs every test on 8.4, and the suite for work, the joined SQL and the crash test on the other two.

## One check

`keelwright database check` calls `mysql.Check` or `postgres.Check`, which are `Open` up to its first change. Both now also ask for the grants on the store's own tables, which used to fail one at a time as each was first needed.
In MySQL some settings show only to a user who has the grants, so a second run may find more.
