# A search of joined work in Go and the SQL stores

**Problem.** The handler boundary and both SQL stores had just been rewritten, and only their authors had tested them. The search read the code for ways to commit half or a wrong value, and then showed each on
a real server. Reading found all six. The one generated test, of MariaDB's lock time-outs, found nothing.

## A setting for the session that is undone again

On one `sql.Conn`, `SET app.n = 7`, an insert that reads it, and `RESET app.n` committed 0. So did `SET TIME ZONE`, two calls of `set_config`, and two calls of a routine. The store masks any changed setting
between database transactions, and relied on `PREPARE TRANSACTION` to uncover one for the session. But that shows only the last value, and careful code puts its settings back. Every test had left its setting in place.

| option | verdict |
| --- | --- |
| Ask the server which kind a setting is | It keeps that on a stack which nothing shows until the transaction ends. A write of the value that is already showing leaves no trace either. |
| Never put a setting back | Exact by the reference, but a later call would run as an earlier tenant. |
| Refuse the spellings of `SET` that are known | It was the first fix. It missed routines, and any spelling that it lacks commits a wrong value. |
| **Put back only what some text shows to be local, and refuse any other change** | Chosen. The server names each setting that has changed. A spelling that the store lacks now costs a refusal. |

Text that shows a setting for the session, in a statement or in code that it names, overrules that evidence for the rest of the work. It costs no round trip. The first form wanted a known name after each `SET`, and so missed a quoted one; now only strings need that. One test had let a hidden `SET LOCAL` commit, and now wants its refusal.

That left a case which needs three things at once: SQL that no text shows makes a setting for the session, other text makes the same one locally, and it is undone before the vote.
A local setting could also mask a visible one for the session, so that there seemed to be nothing to put back.

| option | verdict |
| --- | --- |
| Put nothing back in a database that has any built SQL or C | One maintenance routine would stop every program that chooses its tenant with `SET LOCAL`. |
| Put nothing back after a statement that names such code | It was the first form. It missed the mask, and code behind a view, a check, a partition, a cascade or an operator. |
| **Let no database transaction follow work that may have made both kinds, and ask the catalog what each name leads to** | Chosen. Work with one database transaction, or with no setting, is untouched. The reading of the catalog has one more query, in the same round trip. |

The price is a refusal where `SET LOCAL`, an audit trigger that builds its SQL, and a second database transaction meet. A routine in C that is not volatile is believed, or every use of `citext` would count.
`TestASessionSettingIsNotMistakenForALocalOne` has the cases. The tests of the check after the prepare used this hole to reach it, and now use a hidden local setting that a later statement names.

## A counter that is dropped

A partition that is made after the guard inherits no trigger for `TRUNCATE`, and a table that is made again has none at all. Now each take checks, in its own statement, that the tables of its rows have that trigger, and fails
if not. `Migrate` and `Open` add it wherever it is missing. So nothing is ever held where a `TRUNCATE` is unguarded (`TestNothingIsTakenFromWhatIsNewerThanItsGuard`).

A `DROP` while a part is held was first called a limit, since no store could put it right. Say that 3 of 10 are held, and the new row has 10. It may be a fresh count, to which an abort must add nothing.
It may be a copy of the 7 and a delivery of 3, to which it must add 3. But that is an argument for stopping, and the store went on and added.

| option | verdict |
| --- | --- |
| Have the server refuse the `DROP` | Only a superuser may make an event trigger. A view that depends on the table goes with `CASCADE`, misses `DETACH` and `RENAME`, and is in the way of every old partition's removal. |
| Know a table by its guard | `pg_restore --clean` of one table brings the guard back with it. |
| List the tables that have been guarded | The rows of a dropped partition can be loaded into the default one, which is in the list. |
| **Save the OID of its row's table with each take** | Chosen. An abort that finds the row in another table adds nothing, and says how to go on. |

The replica supplies the OID that it saw at `Open`, so the server looks for another only if the table has partitions or has been replaced. Beside it is the OID of the store's log, so that a logical restore of the whole schema stops nothing.
Both sit between the amount and the minimum, which `28b0bb78` reads from the two ends, so either release finishes the other's parts. A commit writes nothing to the counter, and is not stopped.
`TestAnAbortAddsNothingToStockThatWasLoadedAgain` has the cases.

## Code that is under a second old

The store put a setting back on the word of a reading of the catalog that could be a second old. Only that can give a result which one plain transaction would not, so only such work needs a check.

| option | verdict |
| --- | --- |
| Compare the code's version in the work's own session | A scan for each part, and the held part would keep its locks on the catalog. |
| Look up only the names that the statements lead to | Not built. It is two probes for each word of each routine, for each part. |
| Count the session's reads of the catalog | The session may have read the new code for an earlier part. |
| Try again whenever the version has moved | Every migration, in any schema, would cost retries. |
| **Wait for a new reading before the vote, and try again if a statement leads to code that differs** | Chosen. It replaces the probe for a new deferred trigger. |

A lone part with `SET LOCAL` and two database transactions now takes 16 round trips in place of 15, and the new one scans the catalog. Parts that overlap share it, so a replica never has more than one under way.
Other work pays nothing. `TestASessionSettingOfNewCodeIsNotLost` has the cases, among them a routine that is replaced and restored, and one that the work makes itself.
A routine that is made, run and dropped between two readings is in neither. A call takes no lock on it, so no reading, however late, could find it.
Its setting is put back only if the work also leads to code that makes the same one locally ([why](review-of-changed-checks-since-8a061a7a.md#a-limit-that-was-partly-a-bug)).

## A routine's name with other accents

MariaDB compares routines' names by `utf8mb3_general_ci`, so `CALL ïs_cloßéd` runs `is_closed`, and the store missed its shared lock. Names are now folded on both sides, and keywords are not, so that a French *exécute* in a string costs no refusal.
`TestARoutineIsKnownByEverySpellingOfItsName` asks the server for the weight of every character that a name may have. It found two that the first folding missed, U+0345 and U+03F2.
A statement that is not UTF-8 outside its strings, as with `charset=latin1`, could name any routine, and so counts as code that cannot be read.

## The others

| what happened | class | rule |
| --- | --- | --- |
| A handler wrote 200 and then declined. Its caller went on, and the others committed without it. With 500, the try went on although the guide promised an abort. | A decline counted without regard to what the caller was told. | It lets the try go on only with a status such as 409, in Go and in the agent. |
| A function returned with a `sql.Tx` open, as when `Commit` follows `Join`. That was rolled back, and the others committed. | The end of a part did not ask the store whether it was finished. | The try aborts, as in the agent. A transaction whose own context has ended counts as rolled back, since `database/sql` does that in the background. |
| A call whose body could not be read did not fail the try. | It returned before it was counted. | It is counted. |
| A counter of 10 had 3 held, was reloaded by `DELETE` and `INSERT`, and had 13 after the abort. | The guard covered only `UPDATE`. | `DELETE` and `TRUNCATE` need `keelwright.adjusting` too. [A new partition and a dropped table](#a-counter-that-is-dropped) are above. |
| One store's pool, given another's service, wrote to that one's database. | The pool never asked whose work it had. | It is refused. |

A review of the changed tests found one more. With a pool of one connection, a setting that was made outside under a name that no text shows did not reach a joined statement that read it by a built name. Such a pool
is now refused wherever a built name is read. A larger one promises no session, and to refuse it would stop every service that has a general getter and also serves ordinary requests.

## What held

- 36 MariaDB statements met a locked row at each isolation level: `IGNORE`, subqueries, functions, cursors and aggregates. Each gave the plain result or an error. Five runs of a `CALL` aborted, since it does not wait.
- By reading: savepoints after a failed commit, reads beside an open transaction, advisory locks, deferred triggers, MariaDB's survey and shared session, gRPC's receipts, and the owner of a key's result.

## What was left

- A context from `Outside` that is kept and used by mistake inside `Run` commits by itself. So did a request's, if `Run` was given `context.Background()`. Now a process that has a server with the middleware refuses such a `Run`, whatever its traffic,
  and `Outside` of a request's context still tells `Run` of that request (`TestARequestsContextCommitsNothingInsideRunWhateverRunWasGiven`). The clients of `keelwrighttest` are exempt, since they stand for another process.
  What remains is a program that says `Run` is for no request, or for another. Its stray statement is then the same, to the driver, as that request's own beside a background `Run`, which must commit. Reading the stack would miss any goroutine that the function starts.
- `UPDATE t SET local = 1`, or those two words in a literal, passes for a setting whose name is built, and a later database transaction is refused. That is loud, and happens every time.
