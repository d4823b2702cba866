# Resending after loss, or repeating ahead of it

A transaction waits for about twelve messages in series. At 5% loss nearly half of all transactions lose one, so the
p99 is set by what two or three losses cost. We built both answers.

- **Resend** (commit `371f84b`). A segment is sent again when a later packet is acknowledged without it, or when a timer
  of one round trip plus 1.25 ms or more runs out.
- **Repeat** (commit `8af552a`, kept). The same, and once the peer reports about 1% loss each message also gets a spare
  copy, or two from 14%. A spare rides in the next packet, and gets its own only if none is likely soon. Spares stop
  when they and resends together have added 90% for each copy to the clean link's packets or bytes.

## Figures

    go test -run '^$' -bench Link -benchtime 1x ./internal/transport

This is one link in virtual time, one seed, 240,000 messages of 50 to 600 bytes, the same rate each way, 50 µs a hop and
no CPU cost. It is not a cluster. "Twelve hops" adds up twelve latencies drawn at random. Packets and bytes are
multiples of the same load with no loss. Each cell is resend → repeat.

| network | messages/s | one hop, p99.9 ms | twelve hops, p99 ms | packets | bytes |
| --- | --- | --- | --- | --- | --- |
| 5% loss | 50 | 2.6 → 1.4 | 4.7 → 1.9 | 1.09 → 1.55 | 1.11 → 1.90 |
| 5% loss | 500 | 2.6 → 1.9 | 4.4 → 3.3 | 1.09 → 1.24 | 1.10 → 1.52 |
| 5% loss | 2,000 | 1.4 → 1.4 | 2.9 → 2.6 | 1.09 → 1.01 | 1.07 → 1.52 |
| 5% loss | 8,000 | 0.7 → 0.6 | 1.5 → 1.3 | 1.10 → 1.00 | 1.06 → 1.69 |
| 5%, runs of 4 | 50 | 6.4 → 6.4 | 7.1 → 7.2 | 1.09 → 1.55 | 1.12 → 1.89 |
| 5%, runs of 4 | 500 | 5.2 → 5.2 | 6.9 → 7.0 | 1.07 → 1.26 | 1.13 → 1.59 |
| 5%, runs of 4 | 2,000 | 3.8 → 3.9 | 5.3 → 5.7 | 1.05 → 1.04 | 1.09 → 1.58 |
| 5%, runs of 4 | 8,000 | 2.0 → 1.9 | 3.1 → 3.0 | 1.03 → 1.03 | 1.05 → 1.73 |
| 20% loss | 50 | 3.9 → 2.6 | 10.9 → 5.8 | 1.47 → 2.15 | 1.60 → 2.78 |
| 20% loss | 500 | 4.0 → 3.2 | 9.7 → 7.0 | 1.38 → 1.66 | 1.48 → 2.20 |
| 20% loss | 2,000 | 3.0 → 2.6 | 6.7 → 5.4 | 1.34 → 1.04 | 1.32 → 1.94 |
| 20% loss | 8,000 | 1.3 → 1.0 | 3.1 → 2.2 | 1.33 → 1.03 | 1.26 → 2.21 |
| 5%, 5 ms each way | 50 | 21.4 → 16.4 | 94.7 → 77.0 | 1.20 → 1.54 | 1.29 → 1.90 |
| 5%, 5 ms each way | 500 | 27.5 → 17.4 | 94.6 → 73.5 | 1.08 → 1.35 | 1.14 → 1.91 |
| 5%, 5 ms each way | 2,000 | 26.4 → 16.3 | 92.9 → 72.2 | 1.08 → 1.02 | 1.07 → 1.87 |
| 5%, 5 ms each way | 8,000 | 25.5 → 15.4 | 91.5 → 71.1 | 1.10 → 1.01 | 1.09 → 1.87 |

## What we take from them

- With distance, repeating saves about two round trips in twelve hops: 9.1 to 9.5 round trips become 7.1 to 7.7, where
  no loss would give 6. That is the reason to keep it.
- On a short busy link it gains little, about 0.3 ms, for 50 to 70% more bytes. We expected more; but the next packet
  already reveals a gap, and the round trip is tiny. It does save packets there, because gaps need no prompt report.
- **Against bursts it gains nothing**, and is sometimes a little worse: the spare is in the same run of losses. What helps
  is the probe schedule, which both have: ten probes with no back-off, in up to four copies each. That leans on the
  model, in which a run lasts a number of packets. Against an outage that lasts a time, the copies are wasted.
- With bursts at 50 messages a second the repeating version suspected a live peer 3 times in 240,000 messages. No other
  row of either version did.

## In a cluster

Resend only (`6edd3d9`) against repeating (`e869695`, kept), at 30,000 bookings a second with 5% loss unless it says otherwise:
three runs of 5 s each, in turn, on [an idle 32-core machine](comparisons.md). Times are in ms.

| case | version | p50 | p99 | lock p99 | packets | bytes | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | resend-only | 6.72, 8.16, 6.12 | 17.9, 21.2, 14 | 13.8, 17.9, 12 | 7.34, 6.87, 7.59 | 1857, 1836, 1862 | 436, 484, 416 |
| peak | kept | 6.4, 8, 5.81 | 14.6, 18.4, 13 | 12.1, 15.8, 11.2 | 7.07, 6.75, 7.33 | 2694, 2719, 2691 | 446, 497, 419 |
| bursts-of-4 | resend-only | 8.86, 7.08, 6.97 | 24.1, 18.3, 18.6 | 20.7, 15.4, 15.3 | 6.63, 7.14, 7.18 | 1887, 1911, 1907 | 495, 443, 429 |
| bursts-of-4 | kept | 8.96, 7.06, 6.72 | 23.6, 36.3, 26.7 | 19.8, 17.3, 18.6 | 6.83, 7.12, 7.2 | 2834, 2784, 2790 | 497, 435, 434 |
| loss-20% | resend-only | 11.6, 9.57, 8.86 | 48.8, 31.2, 21.5 | 32.5, 19.9, 17.5 | 7.24, 7.81, 8.02 | 2218, 2244, 2243 | 491, 447, 433 |
| loss-20% | kept | 9.44, 7.17, 7.32 | 24.6, 27.9, 21.8 | 19.7, 18.4, 15.7 | 6.96, 7.2, 7.18 | 3540, 3459, 3473 | 493, 425, 433 |
| delay-5ms | resend-only | 41.5, 48.2, 40 | 73.7, 90.9, 71.8 | 56.8, 68, 54.4 | 6.5, 5.68, 6.82 | 1755, 1697, 1780 | 499, 555, 476 |
| delay-5ms | kept | 38.7, 42, 37.9 | 69.2, 65.7, 57.4 | 48.7, 49.2, 41.6 | 6.58, 6.26, 6.84 | 2926, 2884, 2966 | 517, 572, 490 |

Repeating wins the p99 in every run at peak (by 1 to 3 ms) and with delay (by 4 to 25 ms), and the median at 20% loss. It costs
45 to 70% more bytes, and no CPU that shows. **With bursts it loses**: the same median, and a clearly worse p99 in two runs of three.

## On long links

With one spare, a message in 400 still needs a resend, and so about one transaction in 30. Its p99 then always includes a round
trip for that. From a round trip of 4 ms a message therefore gets two spares at 3% loss and three at 11%, and they leave a quarter of a round trip apart, so
that one run of losses does not take them all (`ec373a9`). Single runs of 7 s at 30,000 a second, before → after:

| | p99 | lock p99 | bytes |
| --- | --- | --- | --- |
| 5 ms each way | 47.3 → 44.8 | 36.3 → 29.7 | 3,194 → 4,561 |
| and losses in runs of 4 | 61.2 → 57.6 | 49.0 → 43.5 | 3,233 → 4,364 |
| or 20% loss | 61.1 → 57.7 | 49.2 → 43.2 | 4,513 → 5,919 |
| zones 5 ms apart | 35.6 → 34.3 | 35.1 → 29.6 | 3,239 → 3,842 |
| 1 ms each way, had it applied there | 16.5 → 20.4 | 12.8 → 13.0 | 3,388 → 4,888 |

We expected the first p99 to fall by the whole round trip. But one booking in a hundred is declined, an abort needs phase 1, and so
it takes four round trips whatever is lost. The last row, which also sent a fifth more packets, set the threshold.

The spacing, the allowance and the first threshold [changed later](long-links.md). A link that *becomes* long looks like a queue for up to ten seconds, and gets no spares meanwhile. We left that.

## What went wrong

The first repeating version failed `TestOverloadDoesNotFillTheNetwork`. On a full, lossy link the spares took the place of
new messages, and the backlog did not drain in time. A lane now grants no spares after a round trip in which it met a
queue or its window.

Bulk began with a 32 KiB window, which by itself queued 3 ms on a 10 MiB/s link, and an urgent message took 5.5 ms in
`TestBulkGivesWay`. It begins with 12 KiB.

## Not tried

XOR parity across packets was not built, so there are no figures. It would cost fewer bytes, but a repair must wait for
the end of its group, and one parity packet cannot mend a run.

The window answers only to delay. A bottleneck that drops packets without queueing them would look like plain loss, and
nothing but the window's ceiling and the acknowledgements' own pace would hold a sender back.
