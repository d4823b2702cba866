# core-17004. A full acceptor is sent its backlog again in every round trip

**Fixed.** It cost packets and CPU, and gave no wrong answer.

**How it showed.** One test of the link, `TestLossOutagesAndAFullPeerAreNotTakenForABlockedPath`, took 200 s of CPU under the race detector for 40 messages a second. Nearly all of that was the five seconds in which its listener is full.

| the link, in virtual time at 20% loss | packets a second from the sender |
| --- | --: |
| Before the listener is full | 77 to 91 |
| Its first second, with a backlog of up to 40 kB | 17,963 |
| Its fifth, with 200 kB | 144,187 |
| The fifth, with 500 µs more delay | 81,025 |

**Cause.** A peer whose queue for one credential is full acknowledges packets, so as not to seem dead, but not the messages in them. Their sender took those for lost, and repeated them at once.
`mayResend` bounds that for sessions with an account, and a session to an acceptor has none. So a client or a service added work for an acceptor just when that was behind.

It takes 4,096 waiting envelopes, or 4 MiB, from one credential. We have not looked whether `peak` or `fleet` get there. The acceptor's count of deferred packets would show it.

**Fix.** A report that names a packet, and lacks a segment of that very packet, can only come from a full peer. The link already used that to tell a full peer from a blocked path.
From such a report on, a session repeats four segments for each that the peer takes, and otherwise only probes, at gaps that double up to 25 ms (`transport/full.go`). New messages still leave, once each, within the window.
That holds for every session, so an acceptor also spares a full peer. No frame changes, and a peer of an earlier release gives the same evidence.

| in virtual time | before | after |
| --- | --: | --: |
| kB sent in a second for a backlog of 40 kB | 38,279 | 88 |
| The same at 5% loss | 37,692 | 107 |
| MB sent for 2 MB, to a peer that takes 10 kB in each of its turns | 321 | 12.8 |
| The turns that this peer needed | 197 | 197 |
| Packets for 30,084 messages and their answers, at 5% loss, with no full peer | 97,047 | 97,047 |
| The same with 5 ms of delay each way | 86,057 | 86,057 |

In the last two rows, and at a hundredth of that rate, every packet had the same size and left at the same instant as before.

**Options.**

- To give sessions to acceptors an account would have charged the repeats of a lossy link too. Its burst allows more than the test did, and a smaller one puts a pause of 50 ms in the way of the main job's loss recovery. It was not built.
- A flag in the frame would say the same as the report does, and no flag is free.

**What failed.** The first try timed its probes from the oldest prompt segment. A probe that had room only for lazy ones was then due again at once, and sent 10 MB a second.

**Cost.** A peer that has been full for long may wait 25 ms for the next packet once it has room, and then gets its backlog over a few round trips. Nothing changes while no peer is full.

**Tests.** `TestAFullPeerIsNotSentItsBacklogOverAndOver` now allows a tenth of what it did, for each kind of message, and checks that the backlog then arrives. `TestAPeerThatIsFullAgainAndAgainIsKeptBusyAndSentLittleMore` is the third row.
The test that first showed it is unchanged, and takes about a second without the race detector.
