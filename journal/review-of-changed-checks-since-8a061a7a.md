# A review of the checks that changed since 8a061a7a

A test may be replaced only by one as strict, and somebody else must check that. The reviewer wrote none of these changes, and worked from the diff.
A verdict is from reading, unless it gives a figure. New tests were not reviewed.

## Still looser

| check | what was lost | why it stays |
| --- | --- | --- |
| `TestAProcessFindsThatItsStoreHasLostACommit` | A lost commit is found in 2.1 s, where it took 1 s, or no time for a dead replica's. The acceptors must have it, and the store must be one that counts no failovers. | The trail of applied parts is gone. It fails at 1 s. The test allowed 3 s, and was tightened. |
| `TestAThriftyExchangeSendsLittleButItsMessages` | At 5% loss an exchange may take 6.1 packets, where it was 3.8. It takes 6.02. | Each packet now has a copy. Wake-ups are bounded at 3.3. |
| `TestCoalescedMessagesShareAPacket…` | 3,900 packets, where it was 2,600. It takes 3,835. | The same. Wake-ups are bounded at 2,100. |
| `TestWhatCoalescingDoesNotHold` | The first message after a pause now waits for the interval. | That is the new design, and the test demands it exactly. |
| `TestAPartOfTwoStatementsCostsNoMoreThanItDid`, in PostgreSQL | A part with a tenant and two transactions may probe the catalog 7 times, where it was 2. | It is the price of closing a wrong answer. Every other limit is tighter. |
| The two tests of `ErrContended` in `sqlstore` | Nothing bounds the retries of separate clients on a hot row. | The mechanism is gone. `TestCallersWhoWantTheSameRowsAllCommit` checks its successor, and one of its four cases is only allowed to fail (sql-460). |
| `TestAStoreKeepsItsNameUntilItIsReplacedOnPurpose` | The first store now commits once, so the test no longer covers one that only had the name. | It failed once on a starved machine. By reading, the store could be stopped before it had claimed, which is not proven. The assertions are the same. |
| `TestNoPartReadsTheCatalog`, on MySQL | A vote may read three more tables of the performance schema. | They show a swallowed refusal, and do not grow with the schema. |
| The harness of `internal/server` | It no longer forces a change of thread every 20 ms. | That switch is gone. The pipeline's own tests force the hand-over, and the harness has one, two and four shards. |
| The audit's `second-thread` | Any overlap of two rounds now meets its condition, where it took a thread that was nine tenths busy. | The script and its load are unchanged. The `…sockets…` scenarios cover the new threads. |
| The audit's rule that a store stops only for a loss | It also excuses a second stop that names a commit which the store had forgotten, and which was first told after the operator's word. | The rule already excused that commit once the store was told to apply it. A service now finds it sooner. |

## Restored

| check | what had been lost |
| --- | --- |
| The two tests of packets above | They counted only wake-ups, so any number of packets could leave together. Without loss the old 3.05 holds. |
| `TestPick` | A sole coordinator's wait went from 100 ms to 30. It passes at 100. |
| `TestNoPartReadsTheCatalog`, `TestARollbackLeavesAFullTextIndexAsItWas` | MariaDB got allowances that only MySQL needs. |
| PostgreSQL's cost of a part | No case used `ReadYourWrites`. One does again, within the old limits. |
| The marked tests of core-160 and core-200 | See below. |

## As strict

- **Ports to a new interface,** with the same assertions: the acceptor's tests, layouts, the pipeline, the worker pool, the log, the wire, the agent, the chart, and `Outside` in two harnesses.
- **Refusals of a size or a server that is now supported** each have another input that must be refused.
- **Tighter:** the costs of a part in MariaDB and through the agent, `TestANewcomerHasNoNeedOfACommitThatAnOperatorHasGivenUp`, forcing, and the upgrade.
- **`TestALookupForAServiceThatDoesNotExist…`.** Its control demanded a needless wait. A new test demands the answer there.
- **`TestMessagesAreCoalescedOnlyWhenThatCanHelp`** has the figures of the new constants, and the same tolerance.
- **`TestRaisingAMarkHidesNoLoss`** still slips at every call of a look, and demands more. The test of a MySQL crash has two more formats.
- **On MySQL only,** some tests are skipped, or allow a conflict and a retry. MariaDB keeps every assertion.
- **The simulator's rules** take sizes from each group, and are the same for odd ones. One rule is new. A lagging standby takes the place of some restores, so old seeds play differently.
  The model of marks has the new covering step, and the same invariants.
- **The lab's checks** are unchanged. Its modelled disk still takes at least `sync_time`.
- **The audit's other excuses** need an even group, one hot row, joined reservations, or bookings on a store that goes back. Only new scenarios have those.
- **Planted bugs.** Four went with the code that they changed. The others were moved with theirs. All apply and compile.
  Six new ones had tests that the command did not run, and now it does.
  Once closings passed commits on, its test no longer caught `one-acceptor-gives-floors`. `TestNoFloorPassesWhatAnAcceptorInReachHoldsBack` does.

## Known issues that were called limits

A limit needs an argument that no design could do better, or that the plain database does the same unseen. Whatever can be fixed is not one.
Those of a store's identity were [checked separately](search-of-marks-sizes-and-shards.md).

| issue | verdict |
| --- | --- |
| core-160 | **Not a limit.** A stamp that named the member would fix it. Its marked test is back. |
| core-200 | **Not a limit.** Some backlog beats any design, but this one needs 1.3 s and takes 5.9. Its marked case is back. |
| core-91 | **A limit only if no store has heard of the abort.** The wait after a spilled epoch is needless, and now has a marked test. |
| sql-8 | It holds, narrowly. Plain XA stops the standby too, which the test shows, and the primary cannot see it. An account on each standby could raise an alarm, and could not prevent it. |
| check-51, check-50, part-44 | They hold. Only the server can do its work. Their new tests can fail a run, which two of the marked ones could not. |
| time-9, time-18, check-40 | They hold, in that every design has such a bound. Ours are measured, and not shown to be the best. The cases that were removed are beyond them. |
| time-14 | It holds. A saved transaction cannot be refused, and capacity is finite. |
| core-14, core-123, record-8, core-20, core-83, guard-5 | They hold. Each has two histories that look the same, and need different answers. The simulator still excuses neither core-20 nor core-123, so a fresh seed can fail. |
| A loss is dated against an id's series | It holds. A client that has not heard of the loss makes the same id before and after it. |
| Another request's context inside `Run` | It holds. The driver sees the same as for that request's own statement. |
| An XA format of over 32 bits in MySQL | It holds. Plain XA loses as much, and the other transaction can come and go after the vote. |
| A routine that is made, run and dropped | **Partly a bug,** which is fixed. |

### A limit that was partly a bug

No reading of the catalog finds a routine that lived only between two of them. But the store put its setting back because some other routine, which the work never called, makes the same one locally.
`TestASessionSettingOfARoutineThatIsSoonDroppedIsNotLost` committed a row without its setting in five runs of five.

Now the work's own statements must lead to the code that makes that setting locally. Otherwise the try is refused. This costs no statement.
What remains is work that makes the same setting both ways. The server does not tell them apart, so only refusing every local setting before a second database transaction would close it.
