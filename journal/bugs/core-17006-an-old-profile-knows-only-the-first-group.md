# core-17006. A service whose profile lists only a dead group keeps the other groups' locks

**Open.** No answer is wrong. [core-9004](core-9004-an-emptied-disk-cannot-find-spares.md) has the same cause, for spares.

**How it showed.** In [a check from outside](../promises-at-159c790f.md#failures), all of the first group was dead for 7 s, and two services lost power meanwhile. Then 51 parts of the second group's commits were applied late, after up to 5.6 s. `eeac4438` has 14.

**Cause.** A process learns of added groups from an acceptor, and keeps that only in memory. These services' profiles were from before the second group, so they found nobody until the first was back.
The run passes with one acceptor of the first group left, and so do services whose profiles list both groups.

**Until it is fixed,** hand out the new profiles after adding a group. **A fix** would keep the last layout beside the store or the profile. It was not tried.

**Test.** `TestARestartedServiceFindsAGroupThatIsNewerThanItsProfile` (`cmd/keelwright`), which is expected to fail.
