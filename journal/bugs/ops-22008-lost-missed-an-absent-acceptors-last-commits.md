# ops-22008. `keelwright lost` missed the last commits of an acceptor that was away

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** 14 of 282 lost commits were missing from a list that was closed as complete.

**Cause.** The search ended at the epoch that the other acceptors had last heard of.

**Fix.** It ends there only on the word of the acceptor that is minting in the series, and otherwise at the series' reach.

**Test.** `TestOnlyTheAcceptorThatMintsInASeriesBoundsItBelowItsReach` (`internal/ops/lost`).

**Cost.** It may wait ten seconds longer. An acceptor that works, and that the command cannot reach, leaves a gap.
