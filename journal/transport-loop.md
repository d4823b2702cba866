# The loop: whoever is woken takes the turn

Waking a thread costs more than handling a packet, and Go's timers are too coarse for a 1 ms acknowledgement delay.
We compared two ways to wait. This was the first comparison; [wake-ups.md](wake-ups.md) has what a busy loop does now.

- **Poller** (kept). A timerfd sits in Go's own poller, as the socket then did. The goroutine that is woken does the whole turn, or
  leaves a note for the one that is doing so. Reads and writes are raw, non-blocking `recvmmsg` and `sendmmsg`.
- **ppoll.** One goroutine blocks in `ppoll` with a timeout, and the socket is kept out of Go's poller. This was a rough
  prototype of a dozen lines, and was not committed.

One echoing process and six sending ones, 200-byte messages at random times, loopback, 1.8 s, one run each on a shared
32-core VM. CPU is the whole process's, for each message. Each cell is poller / ppoll.

| messages/s in all | echoer's CPU, µs | one sender's CPU, µs | round trip p50, µs | p99, µs |
| --- | --- | --- | --- | --- |
| 3,000 | 48 / 71 | 98 / 214 | 73 / 92 | 209 / 198 |
| 18,000 | 24 / 26 | 64 / 81 | 86 / 91 | 225 / 191 |
| 90,000 | 8.2 / 9.8 | 44 / 28 | 93 / 88 | 207 / 173 |

We had guessed that `ppoll` would win by avoiding the scheduler. It has the slightly better tail, and was cheaper for a
sender woken 15,000 times a second by its timer; everywhere else it used more CPU.

## Where the time goes

`BenchmarkFanIn` puts nine loops in one process, on six cores. It carried 111,000 packets a second at 5% loss with a p99
round trip of 0.5 ms, for 29 µs of CPU a packet, both ends included. In the profile of all its cases 42% is Go's scheduler
putting threads to sleep and waking them, 34% is our system calls, and 12% is the Endpoint, encryption included.
`BenchmarkRoundTrip` takes 28 µs and allocates nothing.

So a turn is what costs, not a message. That is why a busy loop now takes one turn
a beat, while a quiet one still holds nothing back. Batched system calls were not compared with single ones.

**Commits.** The poller is in `371f84b`. The `ppoll` prototype was not committed.
