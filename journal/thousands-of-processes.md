# Thousands of processes

**Problem.** The number of processes broke a cluster long before its rate did. The target is 12,000 service processes and 4,000 clients, with 4,000 names. At `28b0bb78`, with 4,000 endpoints on real
sockets, a sweep stopped each acceptor for 57 ms in every second, and a restarted acceptor needed 14 s and 8 s of CPU to regain its sessions.

**In virtual time, 16,000 endpoints now keep P4 after a blackout, and a restart fails no booking. The stall is 2.2 ms, against a bound of 2. `scenarios/fleet.toml` was missed on one machine, where it broke P4 even at 4,000 a second.** [A later entry](swamped.md) has the cause, and what is left of that.

## The harness

[`verify/fleet`](../verify/fleet/main.go) runs the real acceptors, participants, clients, link and log in virtual time, with 5% loss. An acceptor has eight cores. Reading a packet costs its shard 4 µs, and
sending one 10, which is what a send took on loopback. A handshake costs 0.7 ms, as it did on crowded cores. The state machine stands still for the CPU time that it really took. Those times are from a shared
machine, with caches that the rest of the fleet keeps emptying, so they are noisy and high. Clients and services cost nothing. Each figure is one run.

    go run ./verify/fleet -replicas 30 -clients 4000 -rate 5000 -for 5s -phases start,idle,load,restart,blackout

Its first version (`26027a79`) gave an acceptor one endpoint, as quick as four shards. With 16,000 endpoints, three blackouts there settled after 4.9, 3.5 and 6.9 s, and one restart failed 16% of its bookings. A quarter of that
fleet on one shard failed none. We blamed the bounds that are for each shard, such as the allowance of the credential that all the clients share, so the harness now has real shards (`c1115769`). The rate of
recalls below changed at the same time, and bookings began to wait for an acceptor as `Commit` does. We did not separate the three.

## Handshakes

A full listener ignored hellos, so every dialer repeated its two packets every 20 to 80 ms. It also gave away the places of handshakes that it had half paid for.

| option | |
| --- | --- |
| TLS session tickets | Not built. They keep the key exchange, so by our estimate they only halve the cost, and they need a fourth flight. |
| A resumption of our own, with no key exchange | Not built. It is home-made cryptography, and loses forward secrecy between sessions. |
| A queue of every hello | Not built. It holds up to 89 KiB for each dialer. |
| **Say when to come back** (`6b5bc779`) | Chosen. It keeps no state. Clients get only a quarter of the places, so services go first. An earlier release ignores the packet, and counts as a service. |
| **Half of the threads, where it was a quarter** | Chosen, in the same commit. More would let a stranger take most of the CPU. |

| seconds after a blackout | before | after |
| --- | --: | --: |
| until 3,200 services are back, in virtual time | 1.5 | 0.7 |
| until 12,000 are | not run | 2.8 |
| until every earlier lock and wait has ended, with 16,000 endpoints | not run | 3.0 |
| the same with 1,000 endpoints on real sockets, all on four cores | 4.6 | 2.3 |

We first called dialers back at 20,000 a second. That is over three times what four threads can serve, and the repeats took half of the link. It is now 2,500 a second for each shard.

A process beyond a bound on sessions used to finish a handshake, be hung up on, and dial again after 10 ms, with no word of why. The goodbye now has the reason, and it waits a second.

## Repeats, on real sockets

At 4,000 a second, `scenarios/fleet.toml` settled 7.8 to 9.4 s after a blackout at `8e394f71`, and 5.4 to 7.1 at `b1bb3c70`, in three runs each. We counted packets by kind in each second, and found four faults.

- **Dialers filled the queue that they waited in.** Each repeated its flight every 20 to 80 ms, and a listener can tell nobody to wait until it has read that. They sent up to 228,000 packets of hellos a second, while under 200 sessions began.
  A service or client whose last session ended with the acceptor coalescing, and under 16% loss, now repeats every 200 ms.
- **TCP went past that queue,** so it seemed to be the only protocol that worked. Most new sessions began there, and each then needed a second handshake to go back. Such a dialer now knocks over UDP alone for 600 ms, and its eight knocks over TCP take 1.6 s.
- **A dialer that lingered counted knocks for TCP although UDP answered them too.** That moved sessions to TCP after a mere restart. A cookie over UDP now clears the count.
- **A client could displace a service's handshake while three quarters of the places were free.** It now takes a free one.

These are two alternating runs of each, on 32 cores whose host withheld a tenth to a sixth of the CPU. They lasted 14 s, with the restart at 1 s and the blackout at 8. The faults are that close together, and one control was
failing bookings from its first second, so the figures cannot be compared with those above. The four changes were not timed apart.

| | before | after |
| --- | --: | --: |
| settling, s | 21.2, 18.1 | 6.5, 7.1 |
| violations | 19,917, 10,642 | 81, 603 |
| bookings of 55,567 that failed | 48,754, 31,682 | 23,267, 25,922 |
| of those, with an unknown outcome | 17,492, 8,208 | 0, 0 |
| sessions that began on TCP after a fault | about 6,000, 7,500 | 0, 0 |

In a profile of a blackout with 500 endpoints, TLS took 1.25 ms of CPU for both ends of a handshake, and 27% of all the CPU. The checks of a service's commits and boards did not show.

## Periodic work

| 400 services of 30 replicas, 4,000 clients, 5,000 bookings a second | before | after |
| --- | --: | --: |
| a second's longest tick under load, ms, at the median and at most | 9.3, 13 | 1.8, 2.5 |
| the same when idle | 1.1, 1.4 | 0.6, 0.8 |
| the same while 2,000 processes start in each second | 46, 148 | 2.0, 4.2 |
| the longest stop for a checkpoint, ms | 5.8 | 0.6 |
| the state machine's share of a core under load | 0.75 | 0.37 |
| p99, ms | 678 | 6.7 |

Both columns are from the first harness. In the first, its stores did not count failovers, so they were also sent lists of their commits. The changes were made together (`98db2311`), and these are the signs of each:

- **One rota** serves a hundredth of the services and clients in each round. The sweep had used a quarter of each second.
- **A replica among many** has its own count answered at the sweep. Boards fell from 21,900 to 12,000 a second.
- **A board is trimmed** only after a change of state, or when a writer has gone. Finding the connected writers had been 31% of the state machine.
- **A checkpoint writes the marks in parts,** between rounds.
- **Beyond 64 clients, each hears of a routine epoch when it submits,** or within a second. An idle link's longest turn fell from 17 ms to 0.35.

With 4,000 names of three replicas, an idle tick still took 4.2 ms, for pruning accounts and counting kept lists. That is now 0.5 (`ddb8249e`), and 2.2 under load.

A prototype that showed every service's counts only at the sweep saved 13% of the packets, but finds a copy of a store up to a second later, and failed `TestACopyIsNotServedBesideItsOriginal`.
For the same reason a count is still taken in at once. Sending a service's parts to one replica for 4 ms at a time saved 11% of the packets in a prototype, and was not built.

An idle acceptor's link takes 0.008, 0.066 and 0.28 of a core for 400, 4,000 and 16,000 endpoints, and its state machine 0.002, 0.015 and 0.04. Those runs ended before any epoch had closed.
From then on each service is sent its floors once a second, and 16,000 endpoints take 0.59 and 0.07. In that run, with real shards, a second's longest tick under load was 2.2 ms at the median and 3.4 at most, and the p99 7.5 ms.

## Catching up

Each series closed 20,000 spilled transactions a second, whatever the load. The group now closes them at one and a half times the rate at which it accepts new ones, and at least 60,000 (`b3b3d065`).
After 40 s away at 100,000 a second, in virtual time and with no charge for the state machine, it caught up in 10.5 s, where it had taken 38.5. No booking failed.

[Bookings fail in the second when a zone returns](even-groups.md#at-30000-a-second), and we suspected its acceptors. But when two of six acceptors alone came back after 40 s at 30,000 a second, none of 1.3 million failed.
Most bookings need one of the zone's services, which take that second to start.

## What is left

- **`scenarios/fleet.toml` needs more than 32 cores.** In a shortened copy, at `6b5bc779` as before it, all the cores were busy, about four bookings in five failed before any fault, and P4 was broken by 5 to 7 s.
  On four crowded cores, a part cost an endpoint that cannot batch about 280 µs. All 4,000 endpoints did not start on four cores within a minute.
- **At 4,000 a second it still breaks P4, by 1.5 to 2 s.** The load alone keeps about 20 cores busy, the sessions take five or six seconds to return, and a restart still fails 2,000 to 3,700 bookings. We have not tried having a service
  shake hands with one acceptor first, or slowing the probes of dead acceptors, which reach 180,000 a second. A process with no session also parses its profile again each second, which was 7% of the services' CPU in that profile.
- **The slow repeats go by the last session.** A fleet's first start has none, and still sends 200,000 packets of hellos a second. If heavy loss begins just as a crowded acceptor restarts, each lost flight costs 200 ms. We did not run that.
- **Packets.** In virtual time that fleet's p99 is 9.7 ms at 30,000 a second, but each of three acceptors' links takes 3.1 of its 4 threads, so a restart failed 5% of the bookings. At 20,000 it fails none.
- **A quick release.** When the fleet of 16,000 doubled within eight seconds, every process got in, but 39% of those seconds' bookings were refused as busy. Each newcomer has every replica sent a whole board.
- **4,000 names.** The longest part of a checkpoint took 15 and 23 ms under load. We suspect the copying of commits that no mark covers yet, and did not confirm it.

## The sizes behind the advice

In virtual time, with three acceptors of 8 cores:

| service processes | clients | transactions a second | p99 while an acceptor restarts, ms | seconds until all are connected again |
| --: | --: | --: | --: | --: |
| 3,200 | 800 | 20,000 | 124 | 1.0 |
| 12,000, as 30 replicas of each service | 4,000 | 5,000 | 21 | 3.3 |

- With all 4,000 processes of the first fleet on one machine of 32 cores, locks took up to 9.4 s to be released after a blackout, even at 4,000 transactions a second.
- The first fleet carried 30,000 a second only while all three acceptors ran.
- Roll a large release out gradually. While 2,000 processes a second joined the second fleet, 39% of its transactions were refused.

On separate machines:

| your load | acceptors | p99, ms |
| --- | --- | --: |
| 30,000 transactions a second, over [400 service processes](gathering.md#what-we-tried) | three machines of 8 cores | 54 to 92 |
| 60,000 a second, over [40 service processes](benchmarks-separate-machines.md#one-group-and-eight-at-30f7b83) | three machines of 4 cores | 131 |

Those were earlier builds on slow machines, and one of the two runs at 60,000 carried only half of that.

With 400 service processes at 30,000 transactions a second, the member that coordinated them all used nearly four cores, and each other member 0.7.
One service process kept up with 50,000 parts a second on each of 48 machines. At 67,000, one in thirty fell behind.
