# core-202. After one vague answer, a busy store still never discarded two parts

**How it showed.** In an attack on [core-180's fix](core-180-a-repeated-abort-undid-the-look.md), in a test of the participant alone. One answer said that the outcome had expired and may have been a commit. Later ones ruled a commit out, but each undid the reads, and the locks stayed. That broke P4.

**Cause.** One flag stood both for that answer and for a commit found in the store. Only the second is a reason to read again.

**Fix.** The second has a flag of its own (`commitFound`, in `participant/register.go`).

**Test.** `TestTwoPartsInABusyStoreAreDiscardedAfterAVagueAnswer` (`internal/protocol/participant`).

Somebody else has tried to break the fix, with random mixtures of vague and clear answers, and a store that ends one call between any two. Every part was released.
