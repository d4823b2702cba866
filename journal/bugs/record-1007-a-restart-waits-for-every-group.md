# record-1007. While one group is down, a service that restarts takes no work

**Open.**

**How it showed.** The outside check of clients' records restarted a service while one group of two was down. Every call with a key used up its context, and gave no reason.

**Cause.** The absent group may have commits that the store lacks. Under [the rule](../checking-a-store.md) that now holds up all new work, and not only keys.

**What has changed.** Callers and the log are told which group is missing. A group that is gone for good can be started with empty disks. The wait itself would end only if a service could leave a group out beforehand, which was not tried.

**Two leads,** which were only argued.

- *A clean stop leaves a final mark, and a start that finds it needs only the groups in reach.* That is not safe. Two copies of the stopped store both have the mark, and each may reach a different group. Any two starts must share a group, so with two groups one of them is always needed.
- *A running replica vouches for a new one,* by writing a fresh mark that the newcomer reads. That needs no group, and would cover a rolling deployment over one database. It does nothing for an embedded store, or for a service's only replica. It has not been modelled.

**Test.** `TestAServiceThatRestartsWorksWhileOneGroupIsAway`, which is expected to fail. `TestAServiceThatRestartsWorksOnceALostGroupHasEmptyDisks` has the way out.
