# 72,000 sessions with nothing to say

**Problem.** Sixty acceptors and 1,200 service processes did not start on one machine within a minute. The logs said that
handshakes were timing out, and we first blamed their cryptography, and then the stores' prewritten logs. But 200 stores open in
half a second. The kernel's counters showed the cause: with 750 processes on 20 cores and no load at all, the cluster sent 1 to 2.7
million packets a second, for as long as we let it.

The link treated a keepalive like a vote. Unanswered for a millisecond, it was followed by ten probes in up to four copies, and
then by forty a second; a handshake was repeated every 20 to 80 ms. That suits the few sessions on which a transaction waits. With
tens of thousands, acceptors that are briefly late are sent enough to keep them late for ever. One machine shows it first, but any
acceptor with enough peers could be pushed into the same state.

| option | |
| --- | --- |
| A longer keepalive | It cures nothing once the storm has begun, and a restarted acceptor waits only a second for its witnesses. |
| A few handshakes at a time | One that hangs holds its place for seconds, in front of one that P4 needs. |
| Dial a group only when it is needed | Services accept no connections, so an acceptor could not ask for one. |
| **Repeat at leisure** (`1ecae7a`) | What no message waits for is repeated no sooner than 5 ms for each peer that might be sent one. A process with three sessions hardly notices. A message, or a hint that the peer has restarted, brings the quick probes back. |

Only the last was built. The same 750 processes then started in about 25 s, and idled at 250,000 packets a second.

**Our first cap was too generous.** At 250 ms, a review found that it could miss P4, and made witnesses late; the figures are in
[the handshake's entry](transport-handshake.md#limits). At 100 ms (`e384f05`) neither shows, and all 1,260 processes still start in about 30 s.

**That cap also doubled what 60 silent peers are sent,** and the test's limit was raised from 300 packets a second to 650 to let it pass. The limit is 300 again. The gap now
grows beyond 100 ms, up to 210, only when more than 28 peers are silent at once, and never for a dial that has had a session, since locks may be waiting for that one.
These are from virtual time. The connections are the slowest of 500, among 58 dials that stay unanswered, with 20% loss in runs of four.

| | packets in 2 s to 60 silent peers, on first dialling | seconds to connect after a cut | seconds to connect after a start |
| --- | --: | --: | --: |
| a cap of about 100 ms | 1,260 | 2.0 | not measured |
| **210 ms while dozens are silent** | at most 600 | 2.0 | 4.3 |

So the price is paid by a process that starts while some thirty of its acceptors are out of reach. No way round that was found: it cannot tell which of
them will answer, and a run of losses that is counted in packets is outlasted only by sending.

## Smaller things

- A keepalive is acknowledged at once. No reply will come for the acknowledgement to ride in, so waiting only cost a second wake-up.
- Floors go to a few participants in each chore (`39bd66c`), where an acceptor used to send 400 at once. Switching them off had
  seemed to take a p99 of 29 ms to 21 on separate machines, but the next run showed that the machines varied by as much.
- A session's loss is the mean of its first packets, and not a slow climb from zero (`e35a63c`). One that carries a few
  messages a second used to go without spare copies for its first several seconds. This was not measured alone.
- The lab used to give a service process one thread when there are more than two processes for each core (`073ba9b`). With 400 on one machine, at 5,000 bookings a
  second, the p99 was 56 and 67 ms, against 154 and 250 with four threads.

A longer search then found that 5 of 5,000 such starts took over five seconds, the worst 6.8 s. A majority is at least two acceptors, so the first to
answer now hurries the dials to the rest of its group. A hurried dial took at most 3.3 s in 2,500 starts. The first contact is as slow as before, but it is
the quickest of at least two. A group of one has no such help.
