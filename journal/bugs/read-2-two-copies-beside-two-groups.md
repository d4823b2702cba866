# read-2. Two copies of a store each worked beside one group

**Fixed.**

**How it showed.** The design review cut two groups apart, and started one copy beside each.

**Cause.** Two groups' majorities share nobody.

**Fix.** Beginning needs every group; see [the rule](../checking-a-store.md), which has the cost.

**Test.** `TestTwoCopiesDoNotWorkBesideAGroupEach`.
