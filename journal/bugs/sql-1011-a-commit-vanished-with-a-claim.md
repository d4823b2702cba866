# sql-1011. A committed `Custom` vanished with a row that another part had only claimed

**Fixed.** It shares its fix with [sql-1012](sql-1012-an-abort-deleted-committed-rows.md), and the same search found it.

**How it showed.** One part claimed an account with a balance of 100. Another charged it 70, and committed. The first aborted and was tried again, and a second charge of 70 committed too.

**Cause.** Nothing looked at whether a statement had changed the claimed row itself.

**Fix.** The guard refuses that. Wherever the store has a `Unique`, both outcomes of a part with a `Custom` or a trigger are tried before the vote, so the refusal is a conflict.

**Tests.** `TestNoPartChangesARowThatAnotherHasClaimed` and `TestACommitWaitsForARowThatWasClaimedAfterItsVote`.

**Cost.** In such a store `Confirm` and `Cancel` each run once more, in trial. They did so before only if a foreign key led to the claims.
