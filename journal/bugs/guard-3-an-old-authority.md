# guard-3. An old copy of the authority undid a revocation

**How it showed.** A backup was used for `revoke` while it could not reach the acceptors, and then again. A revoked client could then commit.

**Cause.** The copy signed on to a higher version. Every process took any newer list, and the copy ignored the cluster's lower one.

**Fix.** A process takes a list only if that keeps all its revocations and CAs (`Trust.Keeps`). The authority merges the cluster's list whatever its version. The end of a rotation may drop revocations, so it is signed only after a majority of each group has answered.

**Tests.** `TestAnOldCopyOfTheAuthorityCannotUndoARevocation` and `TestARotationIsNotFinishedWithoutHearingFromAMajority` (`cmd/keelwright`).

**Cost.** Two lists that have forked stay apart until the next `revoke` merges them, though [both are obeyed](guard-12-a-forked-list-kept-a-revocation-out.md). `rotate-ca --finish --force` needs a majority.
