# A review of the checks that changed since aeb32630

Somebody who wrote none of the changes read each one to an existing test, checker, planted bug or script of CI, and to the guarantees, up to `a4460ae3`. **The verdicts are model-labelled, and come from reading: nothing was run.**
Seven checks are looser than their rules need. No existing scenario's faults or range of seeds changed, no planted bug is gone, and one limit on cost rose.

| change | verdict | why, or what would restore it | since the review |
| --- | --- | --- | --- |
| The audit and the simulator excuse a service that starts beside a disk without [the record](who-has-the-record.md) (`awaitsRecord`, `recordsAwaited`). | **Looser** | The wait is deliberate, but has no bug's id. The guarantees call it a known issue, and neither the README nor the audit's excuses have it. File it as open, with a test that is expected to fail, and count both excuses under that id. | **Partly.** It is [check-35004](bugs/check-35004-a-restart-waits-beside-a-disk-without-the-record.md), with a marked test. Neither excuse is counted under that id yet. |
| The simulator's `isServed` takes any reason for waiting. | **Looser** | It is asked once every group has a healed majority, so a newcomer's own word excuses it. Take that word only if a voted part is in doubt, or some group has no healed majority. | **Still looser.** The stricter form failed a seed. |
| The simulator lets a store that lost a commit be admitted early (`mayBeAdmittedEarly`). | **Looser** | Any bad disk at any time of the run will do, or any inquiry if there are two groups. Demand a disk that has been partial in this process's life, or an inquiry from a group other than the lost commit's. Work and keys are checked as before. | **Still looser.** The stricter form was run only in part. |
| The audit believes a last list that holds its keys, and a held key counts as a lost key's repeat. | **Looser** | A list that never completes would pass. Fail on held keys unless an acceptor lost a disk or the copy outlived the retention. Count held retries apart, so that `retryingKeys` must again see a repeat that is told of its loss. | **Partly.** Held retries are counted apart. Held keys still pass, since the stricter form failed a run. |
| `localdb.Proxy` does not count the question whether a server is the primary. | **Looser** | A store that asked for every part would pass, and the cheapest quarter already left out periodic work. Count the questions apart, and allow one for each `LeaseTerm` and each new connection. | **Still looser.** The stricter form had too little room. |
| `TestAListedKeyIsFreeAfterItsRetention` takes any `ErrUnknown`. | **Looser** | The store's hold on all keys passes it with no list. Demand `ErrLost` of the first try. | **Strict again.** |
| The control of `TestALostKeyCommitsOnceThoughItsCopyStaysBehindTheWork` | **Looser** | With the right id it no longer needs `ErrLost`. Demand that with two shards. | **Strict again.** |
| The guarantees have a new wait, and upgrade a running cluster only from 0.2.0. | Weaker, deliberately | The first is the price of the record, and the second of version 7. | |
| The guarantees on keys, `ErrAborted` and `ErrRefused` | Stronger, or the same | A restore frees no key without an operator. The two errors now read as their Go documentation already did. | |
| A part of reservations may take 4 statements, where it was 2. | Deliberate | [Each batch looks at its server.](switchovers-and-poolers.md) Round trips and flushes are the same, and both limits through PgBouncer fell by 2. | |
| The planted bugs share one build, and the control repeats only the catches. | As strict | A switch runs the same faulty body, and each catch must pass with no bug. The simulator's own tests run the same 300 seeds. Each bug with new text is the same fault. | |
| Upgrades start at `aeb32630`, and the tests of 0.1.0 beside spares and of its messages are gone. | Deliberate | 0.1.0 is refused, which is now tested for acceptors, services and clients, and its data must open. Only a story of the protocol still upgrades a store with no note of its name while an acceptor is away. A rollback now gets no help by hand. | |
| Restores in the lab, the shards' bank and several tests free their keys, and a copy's retry may have its id only as text. | Deliberate | [Keys are now held.](keys-after-a-restore.md) Freeing them keeps the old workload, and tests of the hold were added. | |
| The list's gaps are tested by floors, and not by times. Stories ask for a newcomer's veto, hand the record over, and expect two home groups. | Deliberate | They follow the new rules, and keep their checks of safety. | |
| The audit no longer excuses a lost key's second commit. Five marks of open bugs are gone, and CI fails if it cannot start a sampled scenario. | Stricter | The test of a full peer allows a tenth of the bytes for its backlog, in every lane and with loss. | |
| The guide to backups is tested on the oldest and newest servers, with no `sh -e`. | Stricter | Its scripts must notice their own errors. The usual versions run it only where those are missing. | |
| The rest | As strict | New cases, renamed calls, and one mark that moved from core-8 to core-7002. | |

## What was tried afterwards

The last column and this section come from a later attempt at the remedies, on a busy machine. Two checks are strict again, two are partly so, and three are as loose as they were.

- **`isServed`** was made to take a newcomer's word only if a group had no healed majority, or a part with its vote had no saved outcome. Seed 90000000009 then failed. There a group of four has one member away and one partial disk, and clients still wait for transactions that are saved, which the oracle does not demand. The newcomer says that it awaits an earlier transaction. So *in doubt* probably has to include a saved outcome that the acceptors cannot establish. That was not tried.
- **`mayBeAdmittedEarly`** was made to demand a board from a partial disk in the process's life, or an inquiry from a group in which the store had lost nothing. It failed none of the 90 seeds with rivals, and none of the 12 with thin records, of which one ended early as above. The other ranges that reach it were not run.
- **Held keys** were made to fail the audit unless an acceptor had lost a disk or the copy had outlived the retention. `steps-last-commits-lost` then failed with seed 1, on one core. Both lists were complete, but 43 of 81 entries and 23 of 65 had no client, so no acceptor knew their keys. The rule needs that third excuse, or the audit's operator must state those keys. The run had 24 retries that were told of their loss, and 2 that were only held.
- **The questions for the lease** were counted in the server's log, in PostgreSQL's test of a part's cost. One for each term and each new session passed all ten ways, at 57 to 114 questions for 280 parts. But one way used 114 of its 118. By reading, a caller that comes during a renewal needs the next answer, so the bound should be two for each term. That was not run.

**That run of the audit also broke three existing rules.** Its processes queued for their one core, which may explain the 51 refusals and the 3 waits of about 5.3 s.
It also broke `read-your-writes` once, and **that is unexplained.** A service learned of a commit, and was killed some 50 ms later with no record of having applied it. The client's call then returned it as readable.
The audit writes that record only after the store's `Commit` returns, so the kill may have come between the two. That is a guess, and the run was not repeated.

**The review missed one test.** `TestAWordExcusesOnlyThePartThatWasLost` still expected the audit to excuse a lost key's second commit, and so always failed. Its second transaction is now another booking, and an abort of the lost key must be a violation.

## Later changes

Another reader judged these, also by reading.

| test | what changed, and why | verdict |
| --- | --- | --- |
| `TestAnIncompatibleBuildIsRefused` | It expects the refusal in the handshake. | **Looser:** the acceptors of `df0bf7a` no longer log why, since they are sent no message. It is stricter in naming each peer, and its checks of data are unchanged. |
| `TestStoresThatAreRestoredToAPauseHaveBalancedBooks` | It polls `Held`, since no pause holds beside a restored store. | As strict. |
| `TestAClientBeyondTheBoundOnSessionsIsToldSoAtOnce` | Its acceptor offers a protocol. | As strict. |
| `TestAWordExcusesOnlyThePartThatWasLost` | Its second transaction is another booking, since no word frees a key. | Stricter. |
| Java's `aPoolForAnotherDatabaseIsRefused` | Its pool keeps one idle connection. | The same assertions, but **an easier set-up.** With none, a waiter once stalled after the pool dropped a connection. That was not traced, and users could meet it. |
