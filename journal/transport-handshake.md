# The handshake: ordinary TLS 1.3, carried in datagrams

We need mutual authentication from the cluster's certificates, over UDP, quickly at 20% loss, with nothing home-made.

**Chosen:** run `tls.Conn` in memory as a coroutine, carry its three flights, and take a secret from the TLS exporter. The
first plan was `crypto/tls`'s QUIC interface. But that hands over handshake messages in the clear and leaves their
encryption to the caller: more cryptography of our own, or certificates on the wire. Noise would have needed its own
binding to certificates. These were weighed, not measured.

- **A cookie comes first**, always. It costs a round trip for each session. In return the listener keeps nothing for an
  unproved address and sends it no more than it received, and there is no second mode that runs only under attack.
- **Only the dialer has a timer**: 20 ms, growing to 80, or to 100 while many of its dials are unanswered. Pieces of different copies of a flight add up. With 20% loss and a
  certificate of 400 names, all 50 seeds of `TestHandshakeSurvivesLoss` connect within its limit of 400 virtual ms.
- **Keys change every 2^22 packets**, named by the counter's high bits, so rekeying has no messages to lose. All come from
  one secret: there is forward secrecy between sessions, not within one.
- **A restarted peer answers with an unauthenticated reset.** Anyone who sees a packet can forge one, so it counts only
  against a session that is already suspected; before that it only hurries the probes. We considered redialling on suspicion instead; that would send handshakes
  to a listener exactly when it is overloaded.

## Limits

An idle dialer learns of a quick restart only at its next keepalive, up to a second later. (It was 400 ms while restarted acceptors waited for witnesses.) One that has something to
send, or whose keepalive fell in the outage, reconnects within 100 ms (`TestRestartedListenerIsNoticed`).

That is with few sessions. A process with many [repeats a keepalive at leisure](idle-sessions.md), so each loss costs that much: at first
up to 250 ms, as in these tables. A restarted acceptor waits one second for witnesses. This is how many of 500 idle dialers had not got a message
to a restarted listener with 60 other sessions by then, in virtual time, with a throwaway test:

| | dialer has one session: 5% loss | 20% | it has 60 more: 5% | 20% |
| --- | --: | --: | --: | --: |
| all repeats quick | 0 | 0 | 0 | 0 |
| repeats at leisure | 1 | 2 | 1 | 37 |
| and the listener answers a repeated *finish* | 0 | 0 | 1 | 25 |

Leisure also uses up some of P4's five seconds. These are the slowest of 500 first messages after a cut heals, with real TLS and 20% loss,
for a dialer whose other dials stay unanswered:

| | 20 such dials | and losses in runs of 4 | 58 such dials | and losses in runs of 4 |
| --- | --: | --: | --: | --: |
| all repeats quick | 0.5 s | 1.6 s | 0.5 s | 1.6 s |
| repeats at leisure | 1.0 s | 2.7 s | 2.4 s | 6.4 s |
| and a dial that has its cookie counts only others that have | 0.7 s | 2.2 s | 1.6 s | 5.1 s |

The last figure still missed P4. A run of losses is counted in packets there, so at one knock in 250 ms it lasts for seconds.
**So the cap is now 100 ms.** The last two figures are then 0.7 and 2.1 s. Of 30,500 idle sessions, 61 to a dialer, none was back
later than a second after a restart at 5% loss, and 19 were at 20%.

Someone on the path can spoil a handshake, as they could by dropping it. A session does not follow a peer to a new
address: it times out and is dialled again. Eight hosts that held cookies could occupy all 512 pending
handshakes, until a newcomer was allowed to take a place from them; see credentials.md.

**Commits.** The handshake is in `371f84b`. Its slower repeats are in `1ecae7a`, `442b1ae`, `b864acf` and `e384f05`. The QUIC interface and Noise were only argued.
