# part-1103. An old abort that cannot be told holds up a restarted service

**Open.**

**How it showed.** In the simulator's seed 13000700110 at `5a6b7b19`, nothing committed for twenty seconds. A group of six had two bad disks and two members down, and the only service had restarted. The fix of [read-3](read-3-a-doubt-timed-out.md) caused it.

**Cause.** The store had discarded an aborted part that an acceptor still listed. That looks like a lost commit until the outcome comes, and the group could not give it. A store that kept a record of its aborts could tell the two apart, which was not tried.

**Test.** `TestAServiceThatRestartsWorksThoughAnOldAbortCannotBeTold`, which is expected to fail.
