# A part that is held may commit, whatever Prepare returned

## The problem

`TestAReplacedMachineThatCameBackChangesNoOutcome` [failed once](test-runs.md#a-commit-after-a-prepare-that-failed-at-54dc6a00) on a loaded machine. Its store held a part and then returned an error from `Prepare`,
as one does whose connection breaks. The test expected an abort, and the client was told *committed*.

## The trace

Stalling one acceptor's disk for 600 ms at the submission reproduces it, in three runs of three. So does stopping that acceptor.

1. The participant tries to veto the part. The store answers *held*, so the "no" is not final, and the coordinator begins a higher ballot.
2. One acceptor is late. The other two are a quorum only with the service, so they ask it, and it reports *held*.
3. Nothing has been accepted and every part is held, so `safeValue` proposes the commit.
4. The client is told *committed*, and the store applies the part once. Nobody learns any other outcome.

## Why no design can promise the abort

Take two runs, in which A is silent, B and C have no record, and every store holds its part.

- In the first, every `Prepare` returned nil, A and B saved the commit, and the client was told. Then the power failed, and B came back with an old disk. This is [the transcript old_disk](../internal/protocol/testdata/old_disk.txt).
- In the second, one `Prepare` held its part and its answer was lost. Then the power failed.

Everything that runs is in the same state in both. P2 forbids an abort in the first, and P4 forbids waiting for A, so both commit. A further write that says "I have voted" would only move the doubt to the answer to that write.

Nor can the process that saw the error act on it while it lives. The request may be a repeat, and another replica, or this one before a restart, may have voted for the part. Its error says that it did not hear from the store, and nothing about the vote.

So the vote is the store's durable hold, and `Prepare`'s result only reports it. A database does the same when the answer to `COMMIT` is lost. No refusal is overridden: every store here holds a part only after its handler has returned nil.

## Options

| option | result |
| --- | --- |
| Abort when nothing is accepted, though every part is held | Two outcomes in the first run. It is the planted bug `held-parts-abort`. |
| After a failed `Prepare`, do not report *held* | Argued only. The locks stay for as long as an acceptor is away, which breaks P4. |
| Wait longer for the last acceptor | Argued only. The commit becomes rarer and stays possible, so no store could rely on it. |
| **Say what a vote is** | Chosen. `Store.Prepare`, the store's contract and P1 now say it, as `Trace.Vote` did. |

## The tests

The old test needs an abort that leaves a part held, and it had one only while all three acceptors were prompt. Its store now fails `Recover` too, so the acceptors must decide alone. With the stalled disk that aborted in three runs of three.
Its assertions are the same, and it also checks that the part is still held. The abort can no longer reach the store's register, where it would have helped the test to pass.

`TestWhenAPreparesAnswerIsLostTheStoreHasTheLastWord` has the case itself. With an acceptor away, a handler that agreed commits once, and one that declined aborts.
