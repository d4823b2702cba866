# Copies right behind their originals, while they help

**Problem.** A booking waits for about twelve packets. On a link to a service, a redundant copy only rode in a packet that was going anyway, and a quiet service has none.
So at 5% loss one exchange in ten waited for a timer, and nearly half of all bookings did. A prototype sent every packet three times. That cut the p99 under independent loss,
tripled the bytes, and doubled the p99 when losses came in slots of 200 µs (from 6.0 and 6.3 ms to 12.2 and 12.3), mostly through its longer timeout.

## What we built (`ddd1fb0d`)

- **Every short link treats copies alike.** A copy gets a packet of its own unless another is likely within 100 µs. The special case for services is gone.
- **One copy is enough.** Two packets are both lost one time in 400, so about 3% of bookings meet a timer, and few of those are the ones that were slow already. A third would break the bound of twice a clean run's bytes.
- **The receiver says whether they help.** A packet of copies is flagged. If losses are independent, such a packet brings something new as often as packets are lost. The receiver keeps a cumulative sum of how far that falls short of half the loss,
  and above four it sets a flag in its own packets. The sender then copies one packet in eight, which keeps the count going. The timeout is never lengthened.
- A gap is reported only if it is still there when the turn ends, and a late copy asks for no acknowledgement. Otherwise each rescue cost two more wake-ups.

The two flags were spare bits, which `28b0bb78` ignores, so the packet's version is the same.

## Figures

One thrifty link in virtual time, with a prepare, a vote and an outcome of a few bytes each (`go test ./internal/transport -run CopiesGetPackets -v`):

| loss | bytes, over a clean link's | exchanges that waited for a timer |
| --- | --: | --: |
| 5%, independent | 2.09 | 0.36% |
| then in slots of 200 µs | 1.35 | 9.9% |
| then independent again | 2.09 | 0.49% |
| then in runs of four | 1.28 | 4.1% |

So that link alone is a little over twice. The busy links share packets, and all of `harborline` sent 3,790 to 3,880 bytes a booking against 2,036 with no loss, at the same interval. That is 1.9 times, where it was 1.45.

The price in packets is plain in two older tests. At 5% loss an exchange takes 6.02, where its limit was 3.8, and 2,000 coalesced intervals take 3,835, where it was 2,600. Both now bound the moments at which packets leave more tightly than that, and the packets at the new counts.

These are single runs of 5 s on a 32-core machine, with the switches of `17d67195`. Each pair differs only in the copies, unless it says otherwise.

| | p99 without, ms | with | CPU without, µs | with |
| --- | --: | --: | --: | --: |
| 16 services at 1,200 a second (the client's turns changed too); 3.7 with no loss | 5.4 | 4.6 | 2,717 | 2,649 |
| `harborline` at 15,000 a second, before the link had shards | 19 | 24 | 1,359 | 1,441 |
| `harborline`, with shards and an interval of 4 ms | 101 | 116 | 871 | 870 |
| the same, later, with cheaper services | 30 | 61, and 25 to 30 in near variants | 840 | 856 |

**Where CPU is short, copies gained nothing that we could see,** and they cost 2 to 6% of it. They gain where it is not. We kept one rule for both, since the timer's 2 to 3 ms will matter at peak once the queues are shorter.
That is a bet, and not a measurement.

## What lost

| option | result |
| --- | --- |
| Send a packet and its copy in one segmented call (`17d67195`). | The time in `sendmmsg` went from 127 and 138 µs a booking to 126 and 135, in a profile whose total had risen by 6%: about 1% of the CPU at best. Most of a send's cost is waking the receiver. It also needed a probe of the kernel and a fallback. |
| Wait 4 or 5 ms longer before the first probe. | p99 of 55, 25 and 21 ms, against 44 to 116, 30 to 61 and 21 to 30. It is within the noise, and would cost that much under bursts. |

## Left to try

A copy that leaves 250 µs late would beat loss in slots. From the acceptor it would arrive while the service syncs, and wake nobody. From the service it needs a timer.
