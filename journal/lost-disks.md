# What a lost disk leaves undecided

These were settled by argument. Nothing here was measured. The first choice has since been reversed: [the participants now stand in](participants-as-acceptors.md)
for the absent acceptor, and P4 has its original wording again.

## A transaction that began just after the loss

**Problem.** A comes back empty, C dies, and B has no record of a transaction. If it began after the loss, A forgot nothing of it, and A and B
could abort it. The lab holds us to that, and [a scenario](../scenarios/short/quick-wipe.toml) fails. But if it began before, A and C may have
committed it. The id says only which boots its opener knew of.

| remedy | why not |
| --- | --- |
| Take no locks for an id that the reachable disks could not decide. | Done, and it is not enough. A coordinator that has not heard of the loss sees nothing wrong, and a client that wrote to a dead one cannot be refused. |
| Compare the transaction's age with A's uptime. | A paused machine or a slow clock would then abort a commit. Safety needs nothing of time. |
| Leave a silent member out of new series. | Then an ordinary restart of A, followed by the death of C, would freeze them. That is the commoner case. |
| Have the coordinator hear from every seated boot before it asks the services. | One more round trip in every commit, and still no answer while a member is down. |
| Abort if a service swears that it has not prepared, and never will. | It ends only the waits in which some service holds no lock. Every store would need a durable veto, and the outcome would rest on a service's disk and not on F+1 acceptors. |

**Choice.** P4 dates a loss by when it is heard of, and says so.

**What we got wrong.** The promise used to date it against the start of the id's epoch, and epochs turn over every two seconds. But
an opener that cannot reach A goes on seating its old boot in epoch after epoch.
`begun_after_a_lost_disk.txt` has locks that wait in an epoch which began seconds after the loss.

## A majority of the disks

**Problem.** No quorum can ever be had again, so what was in flight keeps its locks.

| remedy | why not |
| --- | --- |
| Decide by the disks that are left. | They may never have heard of a commit that a client was told. The wrong answer would be silent. |
| Commit and roll back in each service's database. | It differs for every store, the embedded one has no shell, and nothing checks that the acceptors are really past deciding. |
| Save the operator's word as the outcome. | A lookup could then contradict what a client was told before. |

**Choice.** `keelwright force` passes the operator's word to the services and to nobody else, and only when every member says that the
transaction is past deciding. It adds no state and no ballot. The price is that those epochs never close.

**Commits.** The first remedy is in `10aa875`, the dating of a loss in `c5061b5`, and `force` in `b8182d8`. The other remedies were only argued at the time.
