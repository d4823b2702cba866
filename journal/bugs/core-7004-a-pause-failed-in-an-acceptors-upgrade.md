# core-7004. A pause failed once while an acceptor was upgraded inside it

**Open, and not traced.** The pause said that it had failed, so no answer was wrong.

**How it showed.** In a loaded cluster of both builds, one of three acceptors was restarted during a pause. The command ended with "acceptor 1 accepted a commit; acceptor 2 restarted". A client was submitting decided transactions again at the time.
A pause was then meant to hold through one restart. Twelve such pauses held with this build alone, and twelve with `3970b333` alone.

**Suspected cause.** A recovery of a transaction that had already committed has a member accept it again, and `mayCommitFor` counts that. The function is as it was in `3970b333`. No test shows it yet.

**Since then,** a group of three needs [every stamp](../pause.md#an-acceptor-that-is-resumed). So the restart fails a pause by design, and one member that accepts an old commit is enough to fail it needlessly.
