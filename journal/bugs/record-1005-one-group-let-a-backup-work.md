# record-1005. With two groups, a restored store took work unasked

**Fixed.**

**How it showed.** The outside check of clients' records restored a store whose later commits were all in a group that was down. It served, and money was spent twice.

**Cause.** One group's majority admitted a process, and that one answer guarded both old locks and new work.

**Fix.** Work begins only once every group has checked the store; see [the rule](../checking-a-store.md). Prepares, steps and joined calls wait for a second, and are then told what is missing. Acceptors prefer a replica that does take work.

**Tests.** `TestNoWorkBeginsUntilEveryGroupHasShownItsCommits`, the model of two groups, and the planted bug `one-group-lets-work-begin`.

**Cost.** A process that starts while any group lacks a majority takes no new work.
