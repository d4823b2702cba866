# Volleys, where losses come in runs

**Problem.** With 5% loss in runs of four, `harborline` had a p99 of 31 to 57 ms, against a target of 15. A [copy](copies.md) falls into the same run as its original, so a timer repairs nearly every loss.
A session with a service sent its first three probes twice and the later ones once, at gaps that grow to 5 ms.

The arithmetic explains the figure. A run goes on past each packet three times in four. A booking waits for about ten packets, so for its p99 each must get through 999 times in 1,000.
That takes 14 packets in a row, and the probes took about 40 ms to send so many.

## What we built

Each end measures the mean length of the gaps in its peer's counters (`internal/transport/volley.go`). Its first three probes are that much larger, up to eight packets, and each packet of a probe gets an answer.
Where losses come one at a time the mean is about 1.05, and nothing changes. The packets are the same, so an earlier release needs to know nothing, though it answers only four.

One link in virtual time, with 100 exchanges a second for 500 s. A booking's p99 is about the 99.8th percentile of an exchange, which takes 0.4 ms if nothing is lost.

| loss | 99.8th percentile before, ms | after | packets an exchange before | after |
| --- | --: | --: | --: | --: |
| 5%, independent | 1.8 | 1.8 | 6.02 | 6.02 |
| 5% in runs of two | 5.5 | 3.2 | 3.98 | 3.98 |
| 5% in runs of four | 27 | 3.1 | 3.60 | 3.92 |
| 5% in runs of eight | 142 | 18 | 3.51 | 3.75 |
| 5% in slots of 200 µs | 3.1 | 3.1 | 3.75 | 3.75 |
| 5% in slots of 2 ms | 5.2 | 5.5 | 3.86 | 5.24 |
| 30%, independent | 3.0 | 3.1 | 9.28 | 9.24 |

**The price is in long slots of time.** A volley is lost whole there, which looks like a long run, so the volleys grow and gain nothing. They still cost less than the copies do under independent loss.

In `harborline` with runs of four, on a machine of 32 cores that ran nothing else, a fixed volley of eight took turns with the old probes for 0.8 s at a time. The old probes' four p99s were 46, 44, 43 and 74 ms,
and the volleys' were 16, 40, 15 and 17. Probes fell from 0.26 to 0.10 a booking, and the CPU from 812 to 771 µs.

## What lost, and wrong guesses

- **Copies that never stop,** in place of volleys: 39 to 78 ms. Beside volleys they changed nothing that we could see.
- **The first version trusted the first run that it saw, and answered up to eight probes on any link.** So it also sent more under independent loss, to peers that were only short of CPU.
  One seed in 24 of the simulator's test of starved acceptors then refused work. The mean now starts from single losses, and the answers follow the same estimate as the probes.
- **Volleys for all ten quick probes** were not tried. They would help with runs of eight, but hundreds of sessions would each send 80 packets to a dead peer.
