# user-1002. `@east` and `@East` counted as two zones

**Fixed.** Found by the outside search as a new user.

**How it showed.** `init` took three of six acceptors in one zone, and `status` said that any zone could be lost. Losing that one stopped the cluster.

**Cause.** Zones were counted by their exact text.

**Fix.** They are counted without regard to case, so an existing cluster's `status` is right too. An `@` with no zone after it is refused.

**Test.** `TestZonesThatDifferOnlyInCaseAreOne` (`internal/config`).

**Cost.** None.
