# A ticket goes with its work's opening

**Problem.** Since [limit-15](bugs/limit-15-a-used-ticket-at-another-replica.md), a joined call records its ticket before its handler runs. That took a round trip, a flush and a connection of its own, and the server parsed and planned the statement each time.
In a profile of `verify/versus joined` it was about a tenth of all the CPU.

| option | gain | verdict |
| --- | --- | --- |
| The work's own row is the record, and only work that fails writes another. | In a prototype, 7% of the CPU, and 1.2 times the rate with reservations. | It reopens limit-15. If the replica or the server dies, the row goes and nobody writes the other. The ticket then runs its handler again. |
| That, and a first try with reservations takes no lock on its name. | 1.1 to 1.5 in the prototype. | Nothing records the ticket at all. |
| Commit the record without a flush, and after a crash refuse every ticket from before a saved time. | Only argued. | It needs a sure sign of a crash or a failover, and refuses honest calls from slow clocks afterwards. |
| Send the tickets of concurrent calls together. | Only argued. | A service takes a few hundred calls a second, so few meet. |
| Commit the record in the round trip that opens the work. | See [the thin path's results](postgres-thin-path.md#results). | Chosen. |

**How.** The service checks a short body first, and then offers the ticket's key to `Begin`, in its context (`ticket.Offer`). `UseTicket` is still called, so a wrapper still sees it, and does the job itself if `Begin` has not. Reservations record the key in the batch that takes the work's lock, which saves a flush as well.

A call whose work is at another replica is sent there with the same ticket. So only the replica that gets the work's lock records it. A lock for the transaction would have left a gap between the ticket's commit and the opening, in which the other replica could take the work. So the session holds it across the two.

**What keeps the old way.** A later call to the same work, a body of over 4 kB, a shard, and a lent connection. A shard may still turn the call away after `Begin`, and the agent takes nothing on a library's word. In `store/postgres` the statement is now prepared for those too.

**The flush stays** in `store/postgres`, and so does [core-4104](bugs/core-4104-a-tickets-sync-used-up-the-lease.md).
