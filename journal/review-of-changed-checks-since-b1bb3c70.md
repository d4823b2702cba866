# A review of the checks that changed since b1bb3c70

A test may be replaced only by one as strict, and somebody else must check that. The reviewer wrote none of these changes, and worked from the diff up to `0018641c`.
A verdict is from reading, unless it gives a result. New tests were reviewed only for what was changed after their first commit.

## Seed 91 of `TestRandomSchedules`

`260992ed` was **not as strict, and the old oracle was not wrong.** The run ended with a store that had discarded a part, and a lookup that said *committed*. The new oracle stopped judging such a transaction altogether.
It also excused a lost commit, and a service with one process, neither of which the seed showed.

To call the case a known issue was right. It takes more bad disks than the guarantees allow, and it is no limit, since the process was in reach. But its description was too narrow: it needed no second replica,
so to ask every replica would not have closed it. A scripted power cut split a transaction with one process for each service.

The system has since been fixed for that seed (`068cb220`), and the oracle is again that of b1bb3c70, byte for byte. 1,100 seeds of that harm passed with it. A store that *fails* to discard its part still splits the transaction.
That is [core-280](bugs/core-280-a-process-keeps-an-abort-to-itself.md), which now has a marked test.

## Still looser

| check | what was lost | why it stays |
| --- | --- | --- |
| `TestNobodyGetsTheKeyOfAHeldClaimWhoseRowHasGone` | It is gone. If a session with `session_replication_role = replica` removes a held row, an ordinary one can now take its key, and the abort then deletes that row. We saw it do so. | A guard that keeps the row has replaced the lock on its key, so the old test fails. That guard has [since been made](search-of-the-faster-stores.md) to refuse such a session too. |
| `TestImportsPointDown` | `participant` and `flow/routing` may import `fewmap` and `spare`. | They need them, and both are held to the core's rule. |
| `verify/fleet`'s shards and bookings | After a failing run, an acceptor got five shards with an allowance each, and a booking came to wait a second for an acceptor. | The harness was wrong. Both now match the product (`ShardsFor`, `Client.Choose`), and its test's limits are unchanged. But the product changed at the same time, and the real `fleet.toml` still fails, so a pass here shows little. |
| `verify/fleet`'s starts | A fleet starts at 2,000 processes a second, where it took two seconds in all. That is four times gentler for 16,000. | It is four times harder for the test's thousand, and the journal gives the rate. |
| The audit's rule against a refusal for a stall | It excuses a service between its store's loss and its stop, if those are under 2 s apart. | The rule was wrong, since such a store may take no work. |
| The audit's `word-is-a-line` | It was new, failed, and was withdrawn with the guide's sentence. Ids from up to 0.4 s before an operator's word were prepared after it. | That withdraws a promise. Safety needs only that nothing is prepared in an epoch which was given up, which a test, the model and a planted bug check. |
| The audit's wait for `shard add` | After a mover timed out on an overloaded machine, its bound on the whole became one on each move. A slow but steady mover now passes. | No total time is promised, and a stall is caught four times sooner. The old bound was not tried again on a quiet machine. |
| `TestAwaitGivesAServicesResultWhicheverShardHasIt` | Its successor names the second shard when the first has no part. | To look in every shard broke the audit's `result-kept`. `Await` is documented to need those names. |
| The SQL stores' "work is at one replica" | A step at another replica may be refused by its first call, and not by `Begin`. | PostgreSQL now opens its transaction with that call. |
| `TestCommitsAreBoundedThoughNoMarkIsHeardOf` | Nothing drops a commit that no mark covers. | That hid losses. Its successors demand that a full list refuses work. |
| The planted `repeated-commit-required` and `old-commits-push-out-new` | Both are gone. | A word now covers whole epochs, so the first changes no result in the tests of words and losses. The second went with its code. |

## Restored

Each of these passes.

| check | what had been lost |
| --- | --- |
| `TestSlotsMoveUnderLoadAndNothingIsLostOrDoneTwice` | `f471e259` tripled the pause between deposits, and raised the time limit from 3 minutes to 8, without saying so. With the old ones the slowest of its four stores took 127 s, under `-race` on three overloaded cores. |
| `TestNoLostPartCommitsOnceItsKeyHasBeenFree` | It replaced core-270's two tests, rightly: they made up a commit for which nobody had voted. But it did not look at the key during the minute in which the commit arrives, or demand that it arrives. It now does both. It fails if the rule is taken out. |
| `TestAWordCoversWhatTheStoreLackedThenAndNoLaterLoss` | The two stories in which the process is still starting. |
| `TestImportsPointDown` | Every package of the core had the exception, `paxos` and `quorum` too. |
| `TestSiblingsShareACredentialsLimitOnSessions` | No test bounded the sessions of a client's credential. |
| "Work is at one replica" | Nothing demanded that a step is refused there at all. |
| `TestAHeldRowStaysInPlaceUntilItsOutcome` | A key whose domain forbids null. |

`TestAMapDoesWhatGosDoes` had come to try 432 sizes, which took 36 s without `-race`. It again tries each size up to three times the inline limit.

## As strict

- **The lab's `child/faults.go`** sets no conditions between two processes of which neither is an acceptor. Neither Keelwright nor a baseline sends anything there. Packets for TCP meet the same faults as those for UDP.
- **The lab's checks** have one more rule, and `add-shard` excuses nothing. Random scenarios never draw it.
- **The audit's other rules are tighter.** No second stop is excused, and a loss excuses only the part that the ledger lacks. Its other new excuses need shards or a pause, which only new scenarios have.
  Its proxy passes no packets over TCP in the old ones, so their cuts still cut.
- **The simulator** also excuses no second stop, and checks lost keys. Its queue and handshake only moved. The models keep their invariants.
- **Two transcripts** have a returning service obey a saved order sooner. No client is told, as before.
- **Tighter:** the costs of a part in PostgreSQL and through the agent, receipts, the replaced machine that comes back, a late commit in a register, the guard of held rows, and `TestCallersWhoWantTheSameRowsAllCommit`, none of whose cases may fail now.
- **Ports to a new interface,** with the same assertions: history, metrics, the console, relays, the pipeline, the log, the wire, the embedded store, the tutorial, and the harnesses of the examples and the languages.
- **The reservations' test beside a snapshot** makes the same dead rows by another statement.
- **The other planted bugs** moved with their code, and plant the same fault or its nearest equivalent. They were not run for this review.
- **`verify/libraries`** compared other transports and codecs. **`verify/versus`** changes one setting of MySQL, for the floor and the store alike.

## From 0018641c to 1a060d7a

A further reader went through these by reading, and found each changed test as strict or stricter. The transport's removed tests covered only code that was reverted. The lines that the audit has lost since 28b0bb78 showed no loosening that is not recorded, though `record.go` was not read.

One excuse was too wide. A `Submit` during a pause was excused if another process submitted that transaction at any time, even long afterwards. As that reader proposed, only a call that began before a service was asked now counts.
