# Coordinators in a crowd

## The problem

In `scenarios/fleet.toml`, 4,000 endpoints share a machine that is too small for them, and three things made that worse than it had to be.
A [swamped](swamped.md) sole coordinator refused work that no other member was offered. An acceptor that restarted became the sole coordinator again at once, before it had its services. And after a blackout, new work competed with the sessions and the recoveries, which [broke P4](bugs/open-22-a-large-fleet-after-a-blackout.md).

## Work that is refused

A client remembers for how long each member has told it to stay away. **A refused transaction gets one more try, at the next member that has not refused of late.** New work still begins at the sole coordinator.

The first design moved the refused client's new work too, for as long as it was told to stay away. It lost, because a full link makes its own batches, and spreading the work filled all three links.
These are single runs of 6 s in `verify/fleet`, with 100 services and 100 clients, and packets at eight times their cost. Each cell is the bookings that were refused.

| offered a second | one more try at the next member | new work moves too | only refused work moves, to every member in turn |
| --: | --: | --: | --: |
| 2,400 | 0 | 223 | 760 |
| 2,800 | 11 | 2,480 | 12 |
| 3,400 | 0 | 6,600 | 2,101 |
| 4,200 | 11,431 | not run | 338 |

These runs are chaotic, so they show only that the middle column is worse. To try every member also took one seed of the simulator's starved restarts to 5.03 s, which breaks P4, and so it is one more try as before.
What is new is that the try skips a member that is known to be full, and is made on swamped machines too. We have no figure for that by itself.

## An acceptor that returns

**An acceptor that starts among 48 service processes or more serves at once, and offers no epoch until they are back.** They count as back when under 1% have come in a quarter of a second, since a count of the missing would wait for the dead.
It also waits while it is getting through many recoveries, and never for more than 8 s. One rule covers both cases: after a restart the others coordinate meanwhile, and after a blackout nobody does, so clients refuse new work without sending a packet.

A client whose callers wait no longer yields to services in the handshakes, since P4 covers them too.

These are alternating runs of a small copy of `fleet`, with 600 services and 100 clients at 2,500 a second, on four cores of a busy machine. Only this rule differs. An acceptor returns at 4 s, and all of them at 14.

| | without | with |
| --- | --- | --- |
| fewest commits in a second after the restart | 2,212, 1,723, 606 | 2,194, 2,041, 2,077 |
| bookings that failed in the restart | 0, 44, 4,683 | 0, 0, 0 |
| settling after the blackout, s | 4.3, 5.8, 5.7 | 2.9, 3.5, 3.1 |
| violations of P4 | 0, 96, 1 | 0, 0, 0 |
| bookings that failed in all | 8,679, 16,844, 15,464 | 12,495, 12,883, 12,436 |

**The dip is 11 to 18%, against a target of 10.** Seconds with no fault vary by nearly as much there.

With 16,000 service processes, 4,000 clients and 41,700 bookings a second in `verify/fleet`, **a blackout settled 2.9 s after the power returned,** where a sketch without this took 7.8. So the relay on each host was not built.
The state machines' time was not charged. The services were back after 4.6 s, and new work was taken after about 6. **That is the price:** such a group refuses work for some seconds in which it might have committed a little. Its first seconds back were slow too, with a p99 of 1.6 s.
The group took 6.2 s to catch up, and one of 7,500 processes on four cores took 10.1.

## On 32 cores

These are single runs, in turn, of `b734ee41` and `a8f04898`, on a machine whose host took at most 2.3%. The second has all of the above, [home groups](home-groups.md), and some unrelated changes. `fleet` was cut to 24 s, with the restart at 3 s and the blackout at 14.
`machine-dies` had 400 service processes and only its first fault.

| | before | after | target |
| --- | --: | --: | --- |
| `fleet` at 15,000: bookings that failed before the blackout | 49,985 | 2 | none: **missed** |
| fewest commits in a second after the acceptor's return | 3,800 | 11,200 | 13,400: **missed** |
| settling after the blackout, s | 8.9 | 4.0 | 5: met |
| `fleet` at 30,000: settling after the blackout, s | 12.0 | 10.4 | 5: **missed** |
| `machine-dies`: fewest commits in a second | 23,200 | 27,900 | 26,700: met |
| the worst second's p99, ms | 776 | 213 | 50: **missed** |

The two that failed were in the second of the kill. The worst seconds of `machine-dies` are still the three after the return, and the kill itself has a p99 of 64 ms. We did not find how much is the handshakes, and how much the move back to the first acceptor.
An earlier pair of each, while the host took 12 to 24%, collapsed at both rates of `fleet` with either build, and settled in 9 to 14 s.

## Two ways to admit less, which lost

In a crowd, each client and service has only a transaction or two in flight, so their limits never fill, and a coordinator's limit times only the members' part. So an overloaded fleet has a second's worth of work under way when the power goes.
We tried timing the coordinator's limit by the votes too (`da1cae0f`), and letting a swamped client's window close to two (`0cec2574`). The first alone changed nothing that we could see in `verify/fleet`.
Both together, in one pair of runs of the small copy at 5,500 a second, committed 2,500 a second against 3,200, and settled in 6.3 s against 5.5. The design that moves new work is `da44d286`.

Counts of the messages in such a blackout show what is left. About 3,000 transactions took 50,000 inquiries, which is over three for each part, and the services asked about their outcomes 15,000 times a second while the sessions returned.
