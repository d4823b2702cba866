# A client that the lab has delayed, and faults that were too short

The checks that had become looser are listed in [testing.md](test-runs.md#checks-that-had-become-looser). This entry is about the
lab's own two mistakes, one in each direction.

## An answer that could not have come

**Problem.** With one client's links delayed by 3 s or by 6 s each way for 11 s, the lab reported 6 violations of P4 in each run, at 200 bookings a
second. No system can answer in 5 s over a round trip of 6.

| option | |
| --- | --- |
| Treat a delayed client as cut off | It would also move the start of every lock's clock, which runs from the submit unless the client was cut off. |
| Add the round trip to the limit | It is the exact allowance, but it loosens the limit a little in every scenario that has any delay. |
| Excuse any delay of a second or more | The link gives up on a peer after 2.5 s of silence. That is the system's choice, and the checker should not learn it. |
| **Excuse the answer while the least round trip is above 5 s** | It needs no fact about the system, and changes no other run. |

Both runs now have no violation. Two cases are still reported, on purpose, since excusing them would change how locks are timed or teach the checker the link's time-out:

- With 2 s each way, the link cannot keep a session, and the run had 96 violations. One was an answer. The rest were transactions that reached the
  acceptors late. In the one that we read, the locks were granted 8.5 s after the submit, and held for 11 ms.
- With 6 s each way for 7 s, six submits arrived after the fault and took locks, which were timed from the submit.

With 1 s each way there was none, and the longest wait was 4.0 s.

## Freezes that ended in time

Drawn faults lasted under 5 s, so a transaction that waited for a dead acceptor was always let go before P4's limit. Now one in four lasts 6 to 8 s.

**A wrong guess.** We expected the old `draw 212`, with its kill lengthened to 8 s, to break P4 at 42e4503. It did not, in two runs: the freeze was there,
with a `settle_ms` of 4,968 and 4,985, but a cut at 9.457 s restarts the five seconds. Without that cut and what follows it, both of two runs had 15 violations. With only the
old disk, the first cut and the kill, neither of two had any, so the changes of load or the slow service matter too. The whole scenario is kept as
`old-disk-then-long-outage`, and the part before that cut in `scenarios/short`. With the participants standing in, they settled in 892 and 738 ms.

`blackout-old` with five acceptors leaves four of them up, which tests little. `blackout-old-five` leaves three. Before the participants stood in, it had 32 violations at 2,000 bookings
a second, where `blackout-old` had 12. Afterwards both had none.

**Commits.** The excuse is in `9d82e92`, narrowed by `0c55e77`, and the longer faults in `554d7c6`. The other options were only argued.
