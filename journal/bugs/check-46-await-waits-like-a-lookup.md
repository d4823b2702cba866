# check-46. `Await` waits for a missing acceptor, though its client was told *committed*

It broke P4 and D2 for the caller. The transaction was decided and applied, and no lock waited.

**How it showed.** Once, in the audit's `steps-chaos-and-bad-disks` at 35abaa46 (seed 2592945525). A call returned 7.5 s after its commit was told, and 0.5 s after a missing acceptor came back.
Its record is gone, so it is an inference that the call was `Await`: the record marks that like `ReadYourWrites`, which needs no particular acceptor. The test showed the same wait every time.

**Cause.** `Await` began with a lookup by id alone, even straight after `Submit` or `Commit` has told the same client the outcome, as [the guide](../../docs/guides/steps.md) advises.
So it had the wait of [record-8](record-8-lookups-wait-with-a-majority-up.md) when one of the two acceptors that knew is away, and the other has lost its disk.

**Fix.** A client remembers at least the latest 16,384 commits that acceptors have told it, and `Await` skips the lookup for those. So does the agent. A commit is final, so no entry needs to expire.
`Lookup` still asks the cluster every time. The services' word is no substitute, since the caller need not name them all, and one can lie.
Any other `Await` has only the id, and is record-8's case. That includes the id of a `Repeated` result, which comes from a service.

**Tests.** `TestAwaitAfterACommitDoesNotWaitForAMissingAcceptor`, `TestAwaitTakesNoOtherOutcomeForACommit` and `TestAClientRemembersItsLatestCommitsAndNoMore` (`internal/sdk`).

The scenario passed with that seed after the fix, in one run. Its timing differs each time.

**Cost.** A map entry for each commit, and at most 32,768 of them in a client. After the retention, `Await` of a remembered commit gives an `UnappliedError` where it gave an `UnknownError`. Both match `ErrExpired`.

Somebody else has tried to break the fix, and found nothing. After the lookup had expired, `Await` still confirmed a service that had applied its part, and not one that had none: run.
A service confirms only from its record of the commit, so a part that `force` has discarded is not confirmed either: read.
