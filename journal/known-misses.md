# Closing the known misses of P4

At ea3cd28 the guarantees listed several misses that had each been seen once. [bugs.md](earlier-bugs.md) has a test for each that is fixed here.

## A group that has retired, though its heir has forgotten

An operator may switch a group off once a majority of its heir has saved that it has retired. One of those then died and another came back with an old disk, so nobody
could tell a restarted service whom to ask.

We could have made the operator wait for all of the heir's members. We chose to have clients and services ask the heir whenever a retiring group has no serving member. It asks nothing
of the operator, and it is safe already, since an heir speaks only of epochs whose lists it has. In seed 1009015136 the lock now goes 16 ms after a majority is back.

## A rival that cannot finish

An acceptor left a transaction to any rival that said that it was driving, until half a second after its own vote deadline. A client does not say how long it has waited, since anybody who
knows an id could then cut its voting short. So an acceptor that was first asked after 2 s would have waited until 5.5 s.

We could have had a coordinator stop saying that it drives when it cannot reach the participants. But when a service is really down that is true of everybody, and all would duel. Instead,
a higher ballot now shows that the voting is over, and its owner gets half a second, plus the allowances for load. In seed 8025013 the client waits 2.5 s, where it waited 5.004.

## A kill that stalls

The audit saw a lock outlast the store's `Abort` by two seconds. A loop that put MariaDB 10.11.19 sessions to sleep and killed them repeated it at once.

| how the sessions were killed | stalls of 2.0 s |
| --- | --- |
| one session at a time on the server | none in 1,833 kills |
| four at a time | several in the first ten rounds |
| four at a time, with `KILL QUERY` | the same |
| four at a time, with `KILL QUERY` and then `KILL CONNECTION` | the same, and some of 4 s |
| four sessions, and one kill at a time | rare: the loop managed about 890 rounds in 8 s, where it managed about ten in 12 s |

So it takes another session that enters or leaves `SLEEP()` at that moment. We did not confirm the mechanism in the server's source. The stores of a server now take turns under a user lock, and a turn lasts
until the victim has gone, for 10 polls at most. With eight handlers evicted together, the test stalled within two rounds in four runs of four before, and in none of 500 rounds after.

## The lease and the vote deadline

The lease and the deadline were three seconds each, and ran one after the other. With a client that submitted after 2.4 s and a service that hung, we measured a lock of 5.44 s with no fault of any acceptor or link.

A shorter lease would have failed slow clients that do no harm. The client could have reported its age, but the locks are the service's, and P4 does not rely on the client. Participants already say how long they have waited,
so they now count from when the work was opened. The price is that a transaction which has used 2.5 s of its lease has half a second for its votes, where it had three.

Old work also asks for its outcome sooner, after 250 ms at the least. By argument, a coordinator that got stuck just after a late submission would otherwise have been replaced two seconds later, at the very end of the five.
As a trial we had the simulator time each lock from when its work was opened. None broke P4 in 1,200 seeds with steps, before these changes or after, so it seldom draws these schedules. One lock lasted over 4 s before, and none after.

**Commits.** In order, the repairs are `e9edd41`, `d7a16c3`, `c9da489`, and `f0cb54c` with `3503f73`. The other ways of killing were trials that were not committed, and the other alternatives were only argued.
