# TCP, where UDP does not pass

Behind a service mesh nothing connected, the service logged nothing, and `status` exited with 0, since the admin API is on TCP.

## What was chosen

The same packets, each with a length, travel over a connection to the admin API's port. One byte tells the two apart. Handshakes,
credentials, revocation and accounts are therefore written once. An address with the zone `tcp` names a connection, so no signature changed,
and the simulator, which has no Loop, never sees one.

| question | chosen | rejected, by argument |
| --- | --- | --- |
| What travels | the packets | Messages over TLS would save the second layer of acknowledgements, and need a second copy of every rule for sessions. |
| When to use TCP | once it has answered eight knocks and UDP none | After a time-out, or whichever answers first: each outage would then move half the fleet to TCP and back, at two handshakes each. |
| A cut connection | the session follows its newest authentic packet to the next one | Ending the session loses what is in flight, each time that a mesh drains a proxy. |
| The way back | a new handshake over UDP, as when a credential is renewed | Moving the session would let a peer point it at an address that it has not proved. |
| A stall | a connection that brings nothing for 2 s is closed | TCP's keepalives are answered by the proxy that has hung. |
| Too many strangers | refuse the newcomer, unless another host has twice as many | Closing the oldest would let no handshake finish when thousands come through one proxy. |

After a handshake has timed out, knocks over UDP are padded to full size. A path that carries only small packets then gives no answer, and the same rule picks TCP.

## Faults must stay faults

Tests and the lab drop packets at `Env.Intercept`. The choice of protocol is made beneath that, so a cut drops both kinds. The audit's proxy
passed all TCP for the operator's sake, which would have healed its cuts. It now passes only TLS.

The lab's loss therefore falls on whole packets before TCP has them, and shows nothing of TCP's own recovery.

## Reading the connections

The first version, 2eb1fe0e, had a goroutine read each connection. Every packet then woke a thread, which is the cost that [the Loop's polling](wake-ups.md) avoids.
On Linux the connections are now in an epoll instance that the Loop reads in its turns, and each moves to the shard that has its session. Other systems keep the goroutine.
A process with no connection pays two atomic loads for each read of its socket, and a look at each packet's address.

These are `scenarios/peak.toml` with no loss, one client and two processes of services, on three cores of a busy machine, so the waits are noisy. Runs over UDP and TCP alternated, three of each, of 8 s.

| readers | bookings a second | protocol | median CPU for a booking, µs | median context switches | median p99, ms | worst p99, ms |
| --- | --: | --- | --: | --: | --: | --: |
| goroutines | 1,000, modelled disks | UDP | 1,407 | 27 | 6.6 | 6.7 |
| | | TCP | 2,007 | 58 | 10.1 | 11.7 |
| | 2,800 | UDP | 708 | 12 | 25 | 28 |
| | | TCP | 854 | 18 | 42 | 101 |
| the Loop | 1,000, modelled disks | UDP | 1,340 | 28 | 5.9 | 6.5 |
| | | TCP | 1,544 | 26 | 7.8 | 12.3 |
| | 2,800 | UDP | 793 | 14 | 14.3 | 40 |
| | | TCP | 807 | 14 | 14.1 | 18 |

The full peak, on 32 cores, has not been run over TCP.

## Under the audit's faults

For one trial the audit's proxy dropped all UDP, put framed packets through its cuts and its loss, and cut each connection after 1 to 16 s. `slice`, `chaos` and `blackout` passed.
`steps-chaos`, with seed 3877114800, failed `no-needless-wait` for one transaction, at 6.3 s. An acceptor of three and a service that had not voted were both down until 5.5 s, which is a wait
that the guarantees list and that rule does not excuse. Connecting over TCP took the other 0.7 s.
