# A store's counts go to one group

A store now has two homes, since one could be [lost with its count](bugs/lead-28004-a-count-was-lost-with-its-home.md). The figures here are for one.

## The problem

A process at work raises its mark each second. It posted that to every acceptor, and each sent every replica a board in return. That is about 12 packets a second in each session, whatever the load, so it grew with processes times acceptors.
At a million bookings a second over 16,000 service processes and 24 groups of six, it would be two fifths of all the packets.

## The rule

**A post that only raises a count goes to the store's home group, and to any other acceptor whose commits it covers.** The home is chosen among the active groups by rendezvous hashing of the store's id, so all replicas agree on it.
A process that cannot hear a majority of its home posts to everybody, as before. With one group nothing changes.

It only withholds messages, which the models already lose. A commit stays listed until a post covers it. A process that starts begins no work until it has read a majority of every group, so it finds the latest count at home.
When a session ends, its last count is passed to the other groups, in case the home retires. A post for a write outside any transaction goes to all.

One thing is slower. While the home group is out of a newcomer's reach, it may be let in to finish parts, and learn only later that its store is a backup. That was already so of a commit that only such a group lists.

## What each change gains

These are from `verify/fleet`, in virtual time, for one group of 24 with six members and 5% loss. The first table has 96 service processes and 24 clients at 250 bookings a second, so that each process has its share of the full load, and is of the 27 s after the floors have begun.

    go run ./verify/fleet -acceptors 6 -of-groups 24 -services 24 -replicas 4 -clients 24 -uniform -rate 250 -timed=false -for 27s -phases start,load,load

| | outer packets a booking |
| --- | --: |
| every count goes to every group | 76.8 |
| with home groups | 50.2 |
| and no redundant copy of a post, a board, a list or a floor | 48.8 |

A busy coordinator also rolls its epoch several times a second, and so told a quiet client of a new one at nearly every submission. It now does so every two seconds, or every fourth submission.
At this size epochs are slow, so the table does not show that. At full size it leaves 1,300 notices a second for 7,000 submissions. We did not run that size without it.

At full size, with 16,000 service processes and 4,000 clients at 41,700 a second, one measured second had **43.4 outer packets** and a p99 of 5.6 ms, on 3.2 cores of the busiest link.
That was too early for floors, which add about three, and a busy link shares more packets than a quiet one. **So we count the target of 45 as missed, by up to four.**

**That run charges nothing for the state machines. With them charged, the group collapsed at 15,000 a second.** They took about 10 µs a message, on a machine with five times as many busy threads as cores and a heap of 10 GB, so that is far above what a real acceptor takes.
But it leaves unshown that six machines of eight cores carry 41,700 a second for such a fleet.

On real processes, `scenarios/shown-parts.toml` had 24.1 outer packets a booking, against 23.4 with no part listed. That is 1.03 times, and the target is 1.2. It is one run of 8 s of each, on 32 cores.

## Where the rest goes

| of the 48.8 | packets |
| --- | --: |
| to services: prepares, outcomes, their copies, boards, lists and floors | 25.4 |
| from services: votes, their copies and posts | 11.2 |
| from services: bare acknowledgements and keepalives | 6.1 |
| both ways with clients | 8.0 |

The rows also count the run's first unmeasured second, so they add up to a little more.

## Not built

- **Each client uses two groups.** It would save about 1.3 packets. A client would have to dial a group for a lookup or a failover, and a few busy clients would load the groups unevenly.
- **Slower keepalives.** Every process still has a session with every acceptor, and an idle one costs two packets a second. Each acceptor also sends each service its floors every nine seconds. Both still grow with processes times acceptors.
- **Boards away from home only for the poster.** That would save about 0.75.

## A collapse that remains

A load that steps from nothing to the full rate finds every process showing its first part itself, at twelve messages each. Once votes wait half a second, every service shows its parts anyway, and that keeps the queue long.
At full size that gave 263 outer packets a booking and half the rate, with no failure in the one second measured. A process now asks to have its parts listed as soon as it has vetted a session's first board, and that run had this already. With the rate raised in three steps it did not happen.
