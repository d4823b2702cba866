# check-46. `Await` waits for a missing acceptor, though its client was told *committed*

**Open.** It breaks P4 and D2 for the caller. The transaction is decided and applied, and no lock waits.

**How it showed.** Once, in the audit's `steps-chaos-and-bad-disks` at 35abaa46 (seed 2592945525). A call returned 7.5 s after its commit was told, and 0.5 s after a missing acceptor came back.
Its record is gone, so it is an inference that the call was `Await`: the record marks that like `ReadYourWrites`, which needs no particular acceptor. The test shows the same wait every time.

**Cause.** `Await` begins with a lookup by id alone, even straight after `Submit` or `Commit` has told the same client the outcome, as [the guide](../../docs/guides/steps.md) advises.
So it has the wait of [record-8](record-8-lookups-wait-with-a-majority-up.md) when one of the two acceptors that knew is away, and the other has lost its disk.

**Test.** `TestAwaitAfterACommitDoesNotWaitForAMissingAcceptor` (`internal/sdk`), which is expected to fail.

**Left to try.** A client could remember the latest commits that it was told, and skip the lookup for those. The services' word is no substitute, since the caller need not name them all, and one can lie.
