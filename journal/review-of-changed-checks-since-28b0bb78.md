# A review of the checks that changed since 28b0bb78

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. This is that check. Its verdicts are
model-labelled, and come from reading the difference from `28b0bb78`, not the authors' lists. Only the restored tests were run.
The libraries' own unit tests were compared by name, and only some of them line by line.

"Narrowed" means that a check asks for less, exactly as a decision does. The decisions are [the handler's boundary](go-boundary.md),
[an operator's word for a restored store](store-identity.md), [silence after a majority's restart](silence-is-not-an-abort.md),
[MariaDB's checks at `Open`](mariadb-checked-at-open.md), and that a store refuses what it would have to guess. No check of P1 to P3 got a new excuse,
and nor did P4 when a transaction's services are up.

## Weaker, with no decision behind it

| change | why it was weaker | now |
| --- | --- | --- |
| `TestASettingThatNoTextShowsIsObeyedOrRefused`, the nine cases "before" | They use a `sql.Conn`, which is now refused whatever it has run. So they could no longer fail. | Restored with a pool of one connection. Four fail, three of them with a wrong value, and all four pass at `28b0bb78`: [sql-450](bugs/sql-450-a-pools-unnamed-setting-is-lost.md), since fixed. |
| The agent's `session_test.go` went with the proxy | Many of its tests were about SQL, and not about the proxy: cursors, read-only and failed transactions, deferred triggers' settings, `lastval`, `set_config`'s parameters and a failover. | Ported in `lent_sessions_test.go`. Two scripts now abort: [lang-250](bugs/lang-250-harmless-statements-end-the-work.md). |
| The audit's threaded Python moved from Flask's own server to two processes of gunicorn | It is a lighter workload, for scenarios that failed by [lang-12](bugs/lang-12-threaded-python-collapses.md), which has since become worse for one process. | `libraries-one-python-process` has the workload and faults of the scenario that failed. It was not run in this review. The other scenarios keep gunicorn. |
| The simulator let a robbed store be turned away at any time | It used to be for five seconds after the revocation. The decision allows one more refusal, and not any number. | One word must be enough. It passes. |
| `TestASettingIsNotLostInCodeThatIsReachedIndirectly` lost its control | A store that refused all 21 ways would have passed. | Harmless code must commit again. It passes. |
| MariaDB: `TestAnAbortUndoesAWriteAfterASlowMigration` and `TestAPartIsFinishedWhileAMigrationOfItsProcedureWaits` were removed | Both promises outlive their mechanism, since a user with `SUPER` can still change an engine. | Restored, and both pass. The first has only the change of engine, since its five other migrations need a table that `Open` refuses. |

## The audit and the lab

| change | verdict | why |
| --- | --- | --- |
| O14 after a majority's restart | narrowed | Only until somebody is told the outcome, and not after a rolling restart that was seen to catch up. Doctored records show each edge. |
| O15 for a service that does not exist | narrowed | Only a lookup by id, with no outcome told before. No lock is excused. |
| The rig has an operator, and a refused service counts as down | narrowed | The word is given only when it is asked for. Two new rules judge each refusal and each loss. |
| A copy's `ErrLost` is not recorded | as strict | The copy does lack the part. The real store's is still a violation. |
| D6 has no excuse for a late witness, and upgrades start from `28b0bb78` | stricter | |
| `--any-service`, `enforce_storage_engine`, `kwhttp.Join`, the text of a refusal, the lab's shared keys and made-up ids | as strict | The workloads, limits and seeds are the same. |

## The simulator, the models and the planted bugs

| change | verdict | why |
| --- | --- | --- |
| A wait with all acceptors up needs the services | narrowed | Only for a presumed abort, with no unrestarted majority. |
| No abort of what any service has applied | stricter | The service had to be up. |
| Floors, wide quorums, victims and lost epochs | as strict | Each formula is the same for an odd group. |
| A restored store is turned away | narrowed | One that has lost nothing may not be. The new rule, that one which has lost a commit must be, covers only a process's first second. |
| `five_seconds_test`: the absent acceptor is paused | narrowed | The old history is kept, and must end within 5 s of the service's return. |
| The models of disputes and marks call the real rules | stricter | Three mutations were replaced by three. Four flags of the marks became planted bugs or lost their code. |
| Eight planted bugs were removed | as strict | Their code is gone. There were 200, and 226 at this review. |

## The protocol's tests

| change | verdict | why |
| --- | --- | --- |
| Tests that had an abort told with services away, and the lookup for a service that does not exist | narrowed | Each keeps its limit where no majority has restarted, or gets its abort from a veto. |
| Restores, copies and revocations need a generation | narrowed | Each also checks the refusal without one. |
| Floods of lookups | as strict | The bound is for each credential, and an abort beyond it is not told. |
| `many_old_disks` | stricter | It excused every second outcome. |
| core-9's two marked tests show the split as a limit | as strict | They failed before. They now also demand one outcome with F bad disks, or with the old machine destroyed. |
| disk-10 moved from `Open` to `Serve`, and core-262's test has two real clusters | as strict | Neither old test could pass under any design. |
| The transcript ends "aborted", and not "expired" | as strict | That is the true outcome. |
| The gates of `killsteps` hold back suspicions | as strict | Only before the kill. The steps and limits are the same. |

## The stores

| change | verdict | why |
| --- | --- | --- |
| PostgreSQL: refusals became "obeyed or refused" | as strict | The committed value is checked, by a reader that no text names. |
| A session's setting is refused only if a transaction follows | as strict | In the last one, no statement can miss it. |
| Two controls of deferred triggers with one name write last | narrowed | The old controls are now refused, with advice, as the guide says. |
| Reservations wait until a batch's wait is cut short | as strict | The totals are the same. The trigger no longer gets to catch anything. |
| MariaDB: the tests that wrote to a MyISAM table | narrowed | No such table can be beside an open store. A user with `SUPER` who makes one during a handler is reported, and no longer stopped. |
| Eleven scripts with two connections' variables, and some writes near a full-text index, are refused | narrowed | Nothing commits. |
| A routine's own time-out is 30 s, where it was 0 | narrowed | With 0, the plain database swallows it too. |
| sql-5's marked case compares with plain XA | as strict | It failed before. |
| `ROW_COUNT` and its kin must equal the plain session's | stricter | A refusal used to pass. |

## The boundary and the libraries

| change | verdict | why |
| --- | --- | --- |
| Middleware's and interceptors' writes are refused or outside | narrowed | Each test still checks the rows after an abort. |
| Handlers that stop halfway | stricter | They use the real Gin and Echo, and the marked case passes. |
| A gRPC interceptor that panics, under a recovery that answers `NotFound`, commits | narrowed | It can hold no part of the work. |
| The example may change eleven lines, where it was ten | narrowed | The boundary is that line. |
| Tests of the proxy's password, portals, probe and spellings of resets | as strict | Their code is gone, and a reset must now equal the database's. |
| The random SQL of each library | as strict | The seeds, comparisons and floors are the same. |
| Node's and Python's tests of patched frameworks | narrowed | A handler that throws must commit nothing, whatever the framework answers. |
| Java's tests | stricter | Three that allowed a refusal, or were skipped when they failed, now demand the value. |

## The fixes that came later, up to 8eb99abc

Their product code was read too. The rule about which settings may be put back (43579825) brought two new bugs, which c114e3f9 fixed.
`SET "app.n" = 7`, with its name quoted, was lost and 0 committed. And through the agent, `set_config($1, $2, $3)` was refused, which a restored test caught.
A counter's guard against `TRUNCATE` missed partitions, until b154afbd. None was found in the check after a failover, the acceptors' record of commits,
the headroom of a lent pool, or the libraries' rule for lost contexts, which were only read.

| change | verdict | why |
| --- | --- | --- |
| A `sql.Tx` that is left open aborts the try, in the stores' tests and the audit | stricter | The old case is kept, with a context that ends. |
| The audit allows no vote after a database has gone back | stricter | |
| O15 is excused after a replacement and then a majority's restart | narrowed | The rule was changed after it failed, to the guarantee's own words. With no such restart it still fails. |
| Waits in a group that has retired after a replacement | as strict | `28b0bb78` did not have them. They are a known issue, and the audit does not excuse them. |
| sql-450 is refused only for a pool of one connection | narrowed | `28b0bb78` refused it for any pool. A larger plain pool may also give another session, so it is a limit. |
| Through the agent, `set_config`'s `true` must be text | narrowed | A boolean parameter worked at `28b0bb78`. It is now refused if another database transaction follows, as the changelog says. |
| A local setting that no text shows is refused | narrowed | One case used to commit without it. |
| Reservations' tests delete a counter's row with `adjusting` | as strict | They reach the same guards as before. |
| `TestAStoreThatFailsIsNotTakenToHaveDeniedACommit` asks the first service | stricter | It has one try, where it had twenty. |
| Node's and Python's tests say `outside` for their own statements | as strict | The rows that they want are the same. |
| `TestALostArchiveIsCopiedAgain` passes over a service's latest commits in the log | as strict | No list can be made from that record, so the lists must still come from the other members. |
| Python's load test closes each order's connection | as strict | More workers get orders, and the assertions are the same. |

In Go, a context that was kept from `Outside` commits by itself inside `Run`. That is a limit: the program has said so, and no library can tell that
statement from another goroutine's. A request's context, beside a `Run` that was given a bare one, is not shown to be a limit. Nothing there has said
"outside", and `Run` could refuse a bare context as the database does.

## A second reading, up to 21e45ddb

Another reader, who wrote none of the code or the checks, read the audit's whole difference from `28b0bb78`, and the tests that changed after `8eb99abc`.
These verdicts are model-labelled too, and come from reading alone. Where they differ from those above, they are the later ones.
No change excuses a wrong answer, or a lock whose services are up. Four ask for less than before, with no decision made beforehand.

### The audit

The first six rows are the checks that were corrected after they had failed.

| change | verdict | why |
| --- | --- | --- |
| `loss-refused` gives an agent that kept running two seconds | as strict | The rule is new. That agent is a running process, and gets what any other does. One that restarts gets no time. |
| A majority's restart is dated from `Begin`, or from a second before | narrowed | Either way most of the group must have restarted, with no catching up between. The second was already allowed for a launch. |
| `joined-halfway` lost its open `sql.Tx` | as strict | It was weaker, since it dropped a case that committed half. The product was fixed, and fa0fb13f put the case back. |
| `libraries-heedless` no longer goes on after a decline | as strict | The scenario is new, and the guide lets that call be left out. But the cause of its two failures was inferred, and no scenario of the libraries now goes on after a decline. |
| `sql-other-cluster` crashes a server, and its second cluster has every service | as strict | No rule changed, and the planted bug is caught only since. |
| O15 is excused after a majority's restart, and after a replacement even if the group had caught up first | **weaker** | The decision named T5 and O14. O15 followed from it [later](silence-is-not-an-abort.md), and the guarantees say so, but `28b0bb78` answered these lookups. `mayNeverKnow` also asks for less than the guarantees: a replacement or a restart in any group will do, and not only in the id's own. |
| O14 after a majority's restart | narrowed | Only until somebody is told the outcome. Where a script never asks `status`, restarts that are far apart count as a majority's. |
| The rig's operator, and a copy's `ErrLost` | narrowed | The word is given only when asked for, each request is judged, and the real store may still lose nothing. |
| Threaded Python runs under gunicorn | **weaker** | Flask's own server now meets one script, where it met five. |
| D6, upgrades from `28b0bb78`, and five new rules | stricter | No rate, limit or weather changed. |

### The tests after 8eb99abc

| change | verdict | why |
| --- | --- | --- |
| PostgreSQL and the agent: no database transaction follows a local setting and built SQL | narrowed | Three tests had such work commit. The store now refuses what it would have to guess, two of them demand that refusal, and the same SQL must still work in the last database transaction. The changelog has the break. |
| `unchecked_test.go` reaches the check after the prepare by a hidden local setting | as strict | The faults and assertions are the same. |
| MariaDB's names, a counter's new partition, and settings that are mistaken for local ones | stricter | They only add cases. The last sleeps for a second to avoid the store's old reading of the code, which is discussed below. |
| MariaDB's flushes are the lower quartile of the parts, and not the average | **weaker** | It was changed after a failure. One more flush in six parts of ten used to fail, and any number in seven of ten now pass. It bounds a cost, and no promise. |
| Python's load test closes each order's connection | **weaker**, slightly | The assertions are the same, and both workers are now reached. But the call that closes is the one that may fail, so no connection serves a request after a failed handler. To close only in the orders that commit would keep both. |

### Three limits

A limit needs an argument that no design could do better, and whatever part of it can be fixed comes first. Only the last of these passes.

- **[A counter's table that is dropped](search-joined-work.md#a-counter-that-is-dropped) is a limit only in part.** It is true that no store can work out the right stock afterwards. But it need not guess, and today an abort adds to the new row.
  It could record the table of each take, and stop for an operator's word if that has gone, as it does for a restored store. A view that depends on the table would also stop every `DROP` that lacks `CASCADE`, and needs no superuser.
  Nor does it stay loud, since the next `Open` makes the guard again. Under plain two-phase commit the `DROP` would wait.
- **Code that is under a second old is a trade-off, and no limit.** The store could compare `codeVersion` before a further database transaction follows a changed setting, and refuse if it has moved. That costs such work a scan of the catalog.
  Until then it is a narrow way to commit a wrong value, and belongs among the known issues.
- **A routine that is declared not to be volatile is a fair assumption.** If it makes a setting, its declaration is false, and PostgreSQL itself may then fold or skip the call. But the store believes that of every language other than SQL and PL/pgSQL,
  and the guarantees name only C.

The first two are now among [the known issues](../README.md#known-issues), and the guarantees name those other languages.
