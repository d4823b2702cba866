# ops-31. After a loss of disks, a service that had said no kept the group from retiring

**Fixed.** It broke D7. No outcome changed, and no lock waited.

**How it showed.** With [check-20](check-20-a-lookup-holds-up-a-retirement.md) fixed and the clients left running, `retire` still had not ended after two minutes in the audit's `force-and-groups` (seed 1342690905).
One transaction was in doubt. The 14 that joined it at the end were those of a service that the script then started.

**Cause.** The clients had no share in it. One service was preparing that transaction as every disk was lost, and then voted no. It asked for the outcome for ever, which counts as waiting.
It held nothing, so its log did not name the transaction, and the operator did not force it.

**Fix.** After 30 s a participant forgets a part that its store has vetoed, as a restart would (`forgetVetoed`, in `participant/settlement.go`). The veto stays in the store.
A no that the store failed to back with a veto still waits, since the part may be held. That takes `force`.

**Test.** `TestAServiceThatSaidNoDoesNotHoldUpARetirement` (`internal/protocol`), and the planted bug `vetoed-part-waits-for-ever`. The scenario's clients now stay.

**Cost.** The store gets no `Abort` for such a part, which would have done nothing.

**Attacked** by somebody else. With every acceptor away for 45 s, and one of them back with an empty disk, the other service still discarded its part.
