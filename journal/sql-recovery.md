# Rosters, registers and vetoes in the SQL stores

The store contract gained `Recover`. A held part's roster must be readable by any replica, and durable whenever the part is. But a
prepared transaction's rows are invisible to other sessions. Every vote of no also calls `Recover`, so that is a common path under
overload. Package `sqlstore` has the argument for safety; this is how the choices were made.

## Where the roster goes

| option | added to a healthy prepare | verdict |
| --- | --- | --- |
| a row committed before the part begins | a round trip and a flush | not built |
| PostgreSQL: the prepared transaction's name | nothing | used when it fits in 199 bytes, which leaves about 80 for the roster |
| PostgreSQL: a row committed without a flush, in the round trip of `BEGIN` | an insert, and later a delete | used for longer rosters. The part's own flush comes later in the same log |
| MariaDB: a column of the fence row, found by a dirty read | about 70 bytes | used |

The name now depends on the roster, which `Commit` is not given. A replica remembers the names of the parts that it prepared, and asks
the server for any other.

## Vetoes and registers

A veto is a committed fence row, so the unique index decides between it and a prepare. In PostgreSQL an insert would wait for a held
part's row, so each attempt also takes an advisory lock, which `Recover` only tries. MariaDB looks by a dirty read, and inserts with no
time to wait.

The first plan was to prune a register when its part is below the floor and is not listed as prepared. That is wrong: a late prepare can
pass the floor just before it rises, and would then be held with its promise gone. So pruning spares any part with an attempt under way.
With that rule removed from either store, the case "a register is kept for a prepare that passed the floor before it rose" fails.

[The earlier journal](sql-stores.md) shows what a statement for each abort did to an overloaded MariaDB. So all the questions that are
not part of a healthy commit share one inspection at a time, of up to 256 parts. It uses one connection of the pool for outcomes, so it
neither waits behind handlers nor crowds out commits.

## Cost

`go test ./store/postgres ./store/mysql -run '^$' -bench Parts/alone/./16 -benchtime 2s`, in microseconds for each part with sixteen
callers, and without pruning. The five runs alternated with the stores of `42e4503`. Other work kept the 32 cores at a load average of 60 to 75,
so compare only within a column.

| | run 1 | run 2 | run 3 | run 4 | run 5 |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, before | 137 | 111 | 180 | 177 | 105 |
| after, roster of 70 bytes | 163 | 118 | 201 | 195 | 153 |
| after, roster of 200 bytes | 194 | 128 | 203 | 198 | 155 |
| after, a veto and an abort | 200 | 155 | 234 | 225 | 219 |
| MariaDB, before | 296 | 350 | 508 | 433 | 265 |
| after, roster of 70 bytes | 238 | 365 | 561 | 210 | 227 |
| after, roster of 200 bytes | 234 | 307 | 580 | 211 | 239 |
| after, a veto and an abort | 303 | 380 | 614 | 374 | 294 |

PostgreSQL is slower in every run, by 12% in the median one. It has no new round trip or flush, but it has the advisory lock and
[the guard against a handler's own commit](handler-commits.md), which were not timed apart. MariaDB's change is lost in the noise.

**Commits.** The options that are used are in `0641002`. The row that is committed beforehand was only argued.
