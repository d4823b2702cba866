# The finds, by class

This counts the rows of [the ledger](README.md). [The earlier bugs](../earlier-bugs.md) are not in it.

| class | what it means |
| --- | --- |
| wrong | A wrong answer or lost data, also in an example or a guide. |
| security | It takes a hostile party, or it exposes a secret or keeps a revoked key alive. |
| stop | A process, a command or a lock stops until something else is mended. |
| late | A lock or an answer comes later than was promised. |
| failure | Correct work is refused or aborted needlessly. |
| report | A status, a log or an error misleads an operator. |
| cost | It wastes time, memory or disk. |
| test | The fault was in a test or a checker. |

## How we counted

**The classes are model-labelled,** in one pass that nobody has checked. Finds from before `3970b333` were labelled from their titles alone, and later ones from the beginning of their files.
Each has one class. *Security* goes before the others, so some of those are wrong answers too. Where a title left it in doubt, the class is *wrong*.

A row is a find, so a bug that was found twice counts twice, and a file with several faults counts once. The state is the ledger's: *open* includes partly open, and *limit* includes those that are fixed but for a limit.
Some limits only cost time, and several can share a row of [the guarantees' table](../../docs/concepts/guarantees.md#the-limits), so this count is higher than that one.

A find is *filed since* `3970b333` if that commit's ledger lacks it. It is *from changes since* if its file names such a change as the cause, or if it lies in something that `3970b333` did not have:
spares, `keelwright lost` and its repairs, `OnPrepare`, `database check`, TypeORM, the PostgreSQL store or the relay behind a pooler, or the pacing of lookups.
We did not run the rest on `3970b333`, so that column is a lower bound. Mistakes that were mended without a file are not counted at all.

**To add a find,** give it a line in [`classes.tsv`](classes.tsv), with its id, its class, and `new` if it came from a change since `3970b333` or else `old`. Then run `scripts/count-finds`, which names any row that has no line, and rewrites the tables below.

## The whole ledger

| class | fixed | open | limit | no bug | all |
| --- | --: | --: | --: | --: | --: |
| wrong | 521 | 29 | 8 | 1 | 559 |
| security | 58 | 7 | 1 | 0 | 66 |
| stop | 140 | 38 | 1 | 0 | 179 |
| late | 45 | 38 | 0 | 0 | 83 |
| failure | 134 | 41 | 0 | 3 | 178 |
| report | 36 | 12 | 1 | 0 | 49 |
| cost | 11 | 7 | 0 | 0 | 18 |
| test | 21 | 0 | 0 | 0 | 21 |
| total | 966 | 172 | 11 | 4 | 1153 |

## Filed since `3970b333`

| class | fixed | open | limit | no bug | all | from changes since |
| --- | --: | --: | --: | --: | --: | --: |
| wrong | 84 | 22 | 2 | 0 | 108 | 58 |
| security | 9 | 3 | 0 | 0 | 12 | 4 |
| stop | 29 | 14 | 1 | 0 | 44 | 22 |
| late | 5 | 12 | 0 | 0 | 17 | 2 |
| failure | 20 | 18 | 0 | 0 | 38 | 17 |
| report | 13 | 11 | 1 | 0 | 25 | 7 |
| cost | 4 | 6 | 0 | 0 | 10 | 0 |
| test | 0 | 0 | 0 | 0 | 0 | 0 |
| total | 164 | 86 | 4 | 0 | 254 | 110 |
