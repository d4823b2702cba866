# core-120. A lookup that had no answer let a replaced machine split a transaction

**How it showed.** In an attack on [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). A client asked about a presumed abort while its services were down, as a submitter that is still waiting does.
The replaced machine and an emptied member then had one service commit. The other asked the true group, and discarded its part.

**Cause.** The acceptor saved the abort as told, and only then looked for the witness that a client needs. Nobody was told, but nobody was asked again either.

**Fix.** Where only clients wait and they need a witness, nothing is saved until there is one (`conclude`, in `acceptor/doubt.go`).

**Tests.** `TestAReplacedMachineCannotSplitATransactionThatAClientHasAskedAbout` (`internal/protocol`), a model (`verify/model/disputes/replacement.go`), and a planted bug.
`TestAReplacedMachineThatHasCommittedIsNotContradictedByAFloor` relied on such a lookup, and now has a service ask.

**Cost.** `keelwright tx` shows such an abort as undecided until a service is back.

Somebody else has tried to break the fix, and found [core-150](core-150-a-stranger-ended-the-doubt.md). In 300 random schedules of lookups, submissions and restarts, no client split a transaction, or waited once the services were back. Without the fix over a hundred of them fail.
