# core-17004. A full acceptor is sent its backlog again in every round trip

**Open.** It costs packets and CPU, and gives no wrong answer.

**How it showed.** One test of the link, `TestLossOutagesAndAFullPeerAreNotTakenForABlockedPath`, took 200 s of CPU under the race detector for 40 messages a second. Nearly all of that was the five seconds in which its listener is full.

| the link, in virtual time at 20% loss | packets a second from the sender |
| --- | --: |
| Before the listener is full | 77 to 91 |
| Its first second, with a backlog of up to 40 kB | 17,963 |
| Its fifth, with 200 kB | 144,187 |
| The fifth, with 500 µs more delay | 81,025 |

**Cause.** A peer whose queue for one credential is full acknowledges packets, so as not to seem dead, but not the messages in them. Their sender takes those for lost, and repeats them at once.
`mayResend` bounds that for sessions with an account, and a session to an acceptor has none. So a client or a service adds work for an acceptor just when that is behind.

It takes 4,096 waiting envelopes, or 4 MiB, from one credential. We have not looked whether `peak` or `fleet` get there. The acceptor's count of deferred packets would show it.

**Options.** Neither has been tried, since each needs timings in overload on a quiet machine.

- Give sessions to acceptors an account too. That allows 2,000 repeats a second, after a burst of 4,096.
- Have a full peer say so in a frame's flags, and its sender then only probe.

**Test.** `TestAFullPeerIsNotSentItsBacklogOverAndOver`, which is expected to fail. A backlog of 40 kB causes 38 MB in a second.
