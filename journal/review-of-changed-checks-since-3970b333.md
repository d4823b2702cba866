# A review of the checks that changed since 3970b333

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. This is that check, up to `4165b7d4`.
Its verdicts are model-labelled, and come from reading the difference beside the authors' lists. "Narrowed" means that a check asks for less, exactly as a decided rule does.

No check of P1 to P3 got a new excuse in a range that existed. Twenty Go tests and three planted bugs are gone by name, and each is accounted for below.

## Looser than their rules needed

| change | why it was looser | now |
| --- | --- | --- |
| `TestATicketWaitsForNoSync` was removed, as the opposite of the new rule | The rule has the service flush. The store still does not, and would add a second flush if it did. | Restored unchanged, and it passes. [core-4104](bugs/core-4104-a-tickets-sync-used-up-the-lease.md) still has no test. |
| A failing store may freeze locks that were taken in its first 100 ms (`5999c2c9`) | A time is the right kind of bound. But the latest were taken at 9 ms if the store refuses, and at 62 ms if it hangs. | 30 ms and 80 ms. It passes. |
| The audit excuses a wait for a service if two of a bare majority have restarted | It did so beside a fifth member with an empty disk, which ends that wait in the product. No doctored record showed any edge. | Any further member ends the excuse. Four doctored records pass. No scenario was run with it in this review. |

## Narrowed

| change | why it is no wider than its rule |
| --- | --- |
| `TestRandomSchedules` has an operator for a lying service (`c60ad6b1`) | The design puts [core-83](bugs/core-83-a-false-dispute-keeps-locks.md) outside what can be fixed, and its marked test stays. The operator waits 30 s, and needs the forged report for that transaction and a presumed abort at every member. The form that `6a3813e9` undid needed no forged report. Today's 110 seeds also pass without it. |
| `verify/sim/even.go`, and the marks of core-14 and record-8 in any group | The clock stops only for a majority with under half of the group unrestarted, and runs again with any further member. Even groups reach those two marks in no other way. This is a real loss of P4's strength, [paid for two old disks](vouching.md#what-it-costs). |
| `demandProgress` | It spares a commit only if every healed replica lacks its note, says so, and has no healed wide quorum. An abort must still be told, and every wait met. `checkNamed` is new. |
| The audit lets a restored store refuse work | Only that service, as unreachable, from the operator's word until five good seconds with a wide quorum. Sixteen doctored records show the edges. |
| 12 statements for 11 in PostgreSQL, and 3 flushes for 2 in the libraries | Each is the one step that its fix adds. No limit on round trips moved. |
| Seven removed tests and the removed upgrade stories of `28b0bb78` and `9d016a19` | Those programs are refused, and a test runs both to show that, and checks their data. The rolling upgrade starts from `3970b333`, and gained a pause and a roll back. |
| Reservations: cascades, and parts with no origin | Cases that used to succeed now demand the refusal, and that no row is lost. |
| The marked tests of limit-6, limit-7, limit-18 and lang-4005 | Each now must pass, and asserts what is detected. |
| Names: stores that meet every acceptor first, or get their note by hand | The assertions are the same. The old history is in `TestAMemberThatForgetsANameGivesItToNoOtherStore`. |
| Events in a closed slot are added only in PostgreSQL | The other stores refuse them now. Nothing in that test demands the refusal. |
| `TestAServiceCannotStopAnotherThatSharesItsStore` was removed | The authority refuses such credentials. One that was issued earlier can still do it. |
| The simulator's P4 clock stops while a store's database is down, and two new scenarios have check-10's mark | Only the new scripts and scenarios have such an outage. |
| `asUser` in `store/mysql` also grants `CONNECTION ADMIN` | Its tests' stored code is root's. The conformance suite runs without that. |

## As strict, or stricter

The moves to new packages, the wrappers that declare `Begin`, `OpenAs`, the seals and the wrapped Spring manager change only set-up. The suites that now run as the guides' user are stricter.
The removed tests of the outbox, of a move's generation, of tickets, of a seat's disk and of a hidden orphan have successors that demand as much, with no mark.
The planted bugs that were reworded mean the same. Two went with their code, and `undated-move` is now `unnamed-move`.

## The runner

| at `3970b333` | now |
| --- | --- |
| Every package's tests, with MySQL's a second time | The same. The last slice of each package runs whatever the others do not name. |
| The tests in files that say `!race`, without the detector | The same. |
| `internal/protocol` and `verify/model` under the race detector | **Without it.** A test shows that their code starts no goroutine. A variable that machines share would now show only in the other packages' tests. |
| The audit's sample of 23, the libraries, etcd, and each linter | The same. No test's result is cached. |
| Every planted bug, and a control with every check and seed | The same, in two halves that leave nothing out. A recorded catch is tried first, and counts only if the control runs it too. |

That comes from reading the plan. The whole of it was not run in this review.

## The limits

The guarantees said that no design could prevent any of the 16. That was too much: four have a design whose price is another promise, or correct programs. Each bug's file has its verdict and its test.

| limit | verdict |
| --- | --- |
| open-9, core-2, open-10, sql-5, report-2, limit-6, limit-7, limit-18, open-12, lang-4005, shard-6002, check-7002 | Confirmed. |
| A store and a disk go back together | Confirmed, as core-2 with no lie. It had no test, and now has a marked one. |
| core-8, also in even groups | A trade-off for an outcome that only a client has. In an even group it would do to tell an outcome of a higher ballot only once one more acceptor or a service has it. A lookup would then need a service while a zone is away. That was only reasoned. |
| core-9, open-8 with one group, check-7003 | Trade-offs. |

The first row of that table also understated its harm, since disks that go back to an outbid value can change any outcome. Shared batches in Node, an unseen Spring manager, and gRPC servers that ignore an encoding were missing from it.

Six remainders were in neither the table nor the known issues.

| remainder | now |
| --- | --- |
| The gap in the rule for stand-ins, which had only been reasoned about | A story split a transaction. Fixed: [check-7001](bugs/check-7001-the-services-stood-in-below-a-forgotten-closing.md). |
| A shard's new table has no guard for two seconds, and a library's shard refuses nothing until its agent answers | Known issues. Each looks fixable: `outbox.Open` could add its guard with its table, and a library could be told at its start that it is a shard. |
| A repair of two moves by `3970b333` with a wrong clock | A known issue. |
| A pause beside a resumed acceptor, with replicas that start or stop | A known issue, since it takes only one bad disk. It has since been [closed](pause.md#an-acceptor-that-is-resumed). |
| A part that hangs in another database's routine | A known issue, of time. |
| Ordinary statements before a store is refused | An assumption. |

None of the last five was reproduced here.

## The upgrade

The changelog said that the guide put its steps in order, but the guide had only four of them. It now has them all, in four stages. Two orders were unstated: an external certificate with several names must go before any acceptor is upgraded, and a shard's events need their new keys before any replica is.
The table of roll backs lacked the authority's file, and nothing told an operator to stop an earlier relay. These come from reading the code, and the new order was not run.

## After this review

- **The audit's pause is weaker for odd groups,** as the promise now is (`bfae7e87`). With a minority down it demands only that work goes on. Somebody else read that, and found it no wider than the rule: even groups must still hold.
- **The other tests that changed between `3b1b14bd` and `832a2110`** were read later, by somebody who wrote none of them. None is looser than its rule.
  - `TestAPauseOutlivesAServiceAndAnAcceptor` became two tests. The one for an odd group demands the refusal, and the other runs the old story under an even group's quorum. Two planted bugs went with the services' counts, and `pause-trusts-a-majority` took their place.
  - The control in `internal/scope/function_test.go` no longer lets a kept context be marked as a new request, and a new test demands that refusal.
  - Python's WSGI application starts to serve in the background, and two ledger tests in `cmd/keelwright` start with no entry. That is only set-up.
