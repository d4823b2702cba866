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
