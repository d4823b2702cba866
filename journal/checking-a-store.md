# What a store may do before its check has ended

An outside search at `9d016a19` had a store that lacked commits take work in nine ways. [The design](store-identity.md) was sound, but three things overrode it: one group's answer, a wait of two seconds, and a count of four marks.

## The rule

`participant/permission.go` gives three answers. No timer grants any of them.

| a process | once |
| --- | --- |
| may finish a group's transactions | it is admitted, and has been through the record of that group's majority |
| may call a part lost, and once its name is saved may begin new work | that is so of every group, and no voted part that it lacks awaits its outcome |
| has every key | the same holds of parts that were only shown, and again after each outage of its store |

A mark leaves the record only once a later mark has followed it, and it covers no commit whose part is still held.

## What we tried

- **Deleting the newcomer's wait of two seconds.** A stale copy was then admitted at once, and two stories failed. Its mark is then on record, so its original needs an operator. The wait stays, but now it only delays finishing. After it, that is [part-1101](bugs/part-1101-a-waiting-backup-displaces-its-original.md).
- **Waiting for every group before finishing.** We did not build it: one group's outage would keep locks in the others.
- **A service's own set of groups,** so that a start need not ask the rest. It needs an agreement between groups, and was not tried. That leaves [record-1007](bugs/record-1007-a-restart-waits-for-every-group.md).

## What it costs

None of this was timed. The figures follow from the code.

| change | cost |
| --- | --- |
| Every group checks before work begins | While any group lacks a majority, a process that starts or fails over refuses work. Parts under way at a failover may abort. |
| No wait overrides a doubt | The same holds while a voted part that the store lacks is undecided, though it may have aborted. One of about 1,050 simulated runs [met that](bugs/part-1103-an-untold-abort-holds-up-new-work.md): seed 13000700110, with two bad disks and two members down in a group of six. |
| Idle marks | Each idle process makes a synced write and a post every five seconds. A clean stop waits up to about a second for one more. |
| Held parts stay listed | A `Held` with each mark that covers anything. A busy service's list is an epoch longer. |
| Sampled commits | Up to 100 calls of `Confirm` a second in each process. |
| Checked connections | Three more calls on each new connection to a service that keeps its own records. |

## The checks

`verify/model/marks` has a model of two groups, which fails if one group lets work begin, or if an unchecked group is answered. It restates the rule, and does not call the participant.
The simulator now judges every moment at which a store that lost a commit may begin work. Two more models have two services in one store, and the dropping of marks; the second calls the acceptors' own `Trim`. The simulator has no two credentials on one store.
