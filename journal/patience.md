# Duels under overload

The lab's `mariadb` scenario broke P4 on a starved machine: transactions whose services had all voted no took 5 to 7 s to
abort. The stores were not to blame. In the history, a typical one has its ballots at these seconds of the run:

| acceptor | began a ballot at |
| --- | --- |
| 0, its coordinator | 18.03, 20.89, 22.58 |
| 1 | 19.11, 22.05, 23.75 |
| 2 | 20.23 |

It was decided at 23.36, and acceptor 1 began another after that, so messages between acceptors were a second behind. Two
timers, both fixed, made that worse:

- A request was repeated every 320 ms at most, on a reliable link where the original was still queued. Each repeat earned a
  reply. With long round trips the link's window is at its floor, so the queue only grew.
- After a second the participants asked another acceptor. It heard from a majority without the coordinator, or gave it
  half a second, and began a higher ballot.

The simulator shows the same with no starvation, if the links between acceptors slow down suddenly and every vote is no.
These are the longest waits for a 3 s burst at 5% loss. The runs stopped 15 s after it began, so a figure near that may
be a transaction that was never decided.

| one-way delay | transactions a second | fixed timers | timers that stretch | and no repeats to a busy member |
| --- | --- | --- | --- | --- |
| 100 ms | 1,500 | 13.1 s | 0.7 s | 0.6 s |
| 100 ms | 3,000 | 14.0 s | 1.4 s | 1.0 s |
| 150 ms | 3,000 | 14.7 s | 5.4 s | 2.2 s |
| 200 ms | 500 | 12.8 s | 1.2 s | 1.4 s |
| 200 ms | 1,500 | 14.3 s | 7.2 s | 4.1 s |
| 250 ms | 1,500 | 14.4 s | 10.8 s | 5.9 s |
| 300 ms | 500 | 14.3 s | 2.9 s | 2.3 s |

The last column also has a newcomer wait for a young ballot before it helps it along. `internal/protocol/acceptor/lag.go` has the
rules. They follow the time that a *majority* takes, so that a slow minority cannot make the others patient. That time is
capped at 1 s: 2 s did little better, and would be dearer after a partition.

## What is left

The row for 250 ms still broke P4, with hardly more than one ballot a transaction (3,227 for 3,201). That looked like plain
queueing: a coordinator admits at least 512 transactions, and a link at its floor carried 32 KiB a round trip. The floor has since
[become 2 MiB/s](lists-on-slow-links.md), and this table is from before that.

**Commits.** The last column's rules are in `82dc586`, and the fixed timers in its parent. The middle column was not committed by itself.
