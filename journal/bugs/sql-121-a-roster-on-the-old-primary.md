# sql-121. A part that was voted for could be rejected after a failover

**How it showed.** `Prepare` voted for a step's work, `Recover` then vetoed it, and `Commit` returned `ErrLost`. The test deletes the roster, which stands for the failover.

**Cause.** A roster that is too long for the part's name was saved on another connection, without a flush. If that still led to the old primary, the new one had a part with no roster. Since the fix of [sql-10](sql-10-a-session-setting-slips-in.md), recovery rejects such a part.

**Fix.** The work's own session saves the roster, as it does for joined SQL (`store/postgres/work.go`).

**Test.** `TestAPartThatWasVotedForIsNotRejectedForARosterThatWentElsewhere` (`store/postgres`).

**Cost.** A second flush for such work, and one round trip less.
