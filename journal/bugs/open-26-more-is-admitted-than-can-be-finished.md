# open-26. A process is given more than its store can finish in five seconds

**Open.** Found by [the lab's runs with saturated hosts](../saturated-hosts.md). `TestASlowProcessIsNotGivenMoreThanItCanSettleInTime` (`verify/sim`) shows it.

**How it showed.** Four groups once took 6.9 s for 183 transactions. The same is the stores' share of the late locks on a starved machine (open-23), and with 400 processes on eight cores (open-27).

**Cause.** Each coordinator lets a first burst of 1,024 parts through, and frees a place at the vote. Nobody limits what a store still owes.

**Not yet tried.** Have the participant keep a window of parts in hand, which follows how promptly its syncs return. A rough version kept the five seconds in virtual time.
