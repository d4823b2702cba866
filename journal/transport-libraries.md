# The transport and the codec, measured against libraries

The commit path needs unordered messages, recovery from loss in about a millisecond, and a core that a simulator can
drive. We first wrote our own transport after only reading the source of kcp-go and pion/dtls, and never compared the codec with anything.
The module `verify/libraries` then measured both. The figures are from its code at 1011749, which has every contender.
It was deleted once both questions were settled. To repeat them, check out b1bb3c70, and see its `doc.go`.

## The decision

**The transport stays.** With enough redundancy two libraries match its latency, and on a quiet link they beat it. But they take 1.6 to 3 times its CPU, and neither does its whole job.

- **quic-go** is too slow under this loss. Its streams have 2.5 to 30 times our p99, and a busy link backs up. That fits its congestion control, which takes 5% loss for a full network and cannot be turned off.
- **kcp-go** in its fastest mode has a p99 of 31 to 64 ms, since its least timeout is 30 ms. Sending each packet twice brings that to 2 to 6 ms, for 2.5 to 3 times our CPU and 2.6 to 4 times our packets.
  It delivers in order, and has no handshake and no identity.
- **pion/dtls,** with each packet sent twice, is level with ours on a busy link and up to 0.5 ms better on a quiet one. It takes 1.6 times our CPU when quiet, and over twice when busy.
  It would replace only the handshake and the encryption, which are a small part of the package. The resending in these runs is ours, and is much easier than a transport's.

Each also runs its own goroutines and reads the clock, so the simulator could not drive it.

**The codec is no faster than a library.** Plain protobuf takes about twice the time, with three to eleven times the allocations. But vtprotobuf, which generates code,
is faster than ours on all four messages. It sends 4 to 12% more bytes, or 47% more for a batch of votes, and makes more allocations for the two messages that hold lists.

So speed does not justify writing the codec by hand. **It stays all the same,** for these reasons.

- The same encoding is in the log and the archive. A change would need a migration and a build that speaks both, or it would end [rolling upgrades](../docs/guides/upgrading.md).
- `DecodeAtMost` stops an untrusted envelope at a number of items. Protobuf has no such limit, so it would need a pass of our own first.
- Ids are arrays that serve as map keys. Generated types would have to be converted, which these figures leave out, or be used throughout the core.
- The gain is under 0.2 µs a message, where the transport costs over 20.

A new project should start with protobuf. If this format has to break for another reason, that is the time to change.

For secrecy and identity, the transport only composes the standard library: a TLS 1.3 handshake, its exporter, HKDF and AES-GCM. That composition has had no outside review.
See [transport-handshake.md](transport-handshake.md).

## The link

A client sends 100-byte requests at random moments for four seconds, and a server sends each back. A relay between them loses 5% of the packets each way.
A request is timed from when it was due, and every reply is compared with its request. None went unanswered. A message is a request or a reply.
CPU is the client's and the server's together, including the load's own timer. Packets and bytes are counted before the loss.

| contender | how it is tuned |
| --- | --- |
| `keelwright` | its defaults, which send redundant copies when they see loss |
| `quic-streams` | quic-go v0.67.0, with a stream for each batch, and no limit on streams or flow in reach |
| `quic-one-stream` | one stream for everything |
| `quic-datagrams` | unreliable datagrams, with the resending below |
| `kcp` | kcp-go v5.7.4, the last that builds with Go 1.26.0: no delay, immediate acknowledgements, fast resending, no congestion control, AES-GCM |
| `kcp-twice` | the same, with every packet sent twice |
| `kcp-fec` | the same, with two packets of parity for each two of data |
| `dtls` | pion/dtls v3.1.16 with AES-GCM. A request is sent again if its reply is later than 1.5 times the median round trip, plus 0.2 ms. |
| `dtls-twice` | the same, with every packet sent twice |

**The machine was very busy:** a 32-core virtual machine, with a load average of 170 to 250. So the processes ran at real-time priority (`chrt -r 1`). The contenders took turns,
the four conditions ran side by side, and the whole was repeated three times. A figure is the median of the three, unless its column says otherwise. A quiet run has only 1,600 requests, so its p99 rests on 16.
Waking a process was dear there, which inflates every CPU figure. Trust the ratios more than the values.

### Quiet: 400 requests a second, no added delay

| | p50, ms | p99, ms | best run's p99 | worst run's p99 | CPU, µs a message | packets a message | bytes a message |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `keelwright` | 0.4 | 2.5 | 2.3 | 2.6 | 189 | 2.17 | 310 |
| `quic-streams` | 0.7 | 8.2 | 7.4 | 9.8 | 467 | 1.71 | 153 |
| `quic-one-stream` | 0.7 | 9.3 | 8.5 | 10.9 | 370 | 1.07 | 139 |
| `quic-datagrams` | 0.6 | 2.9 | 2.4 | 3.7 | 400 | 1.54 | 150 |
| `kcp` | 0.6 | 31 | 21 | 32 | 421 | 1.98 | 209 |
| `kcp-twice` | 0.5 | 2.1 | 1.6 | 2.2 | 465 | 5.64 | 494 |
| `kcp-fec` | 0.6 | 3.8 | 3.1 | 4.8 | 522 | 5.51 | 621 |
| `dtls` | 0.6 | 2.4 | 2.4 | 2.7 | 305 | 1.08 | 151 |
| `dtls-twice` | 0.5 | 2.0 | 1.4 | 2.1 | 304 | 1.98 | 280 |

### Quiet: 400 requests a second, 1 ms added to the round trip

| | p50, ms | p99, ms | best run's p99 | worst run's p99 | CPU, µs a message | packets a message | bytes a message |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `keelwright` | 1.5 | 4.2 | 4.1 | 4.4 | 182 | 2.10 | 307 |
| `quic-streams` | 1.8 | 10.4 | 10.2 | 11.0 | 478 | 1.70 | 152 |
| `quic-one-stream` | 1.8 | 13.2 | 13.0 | 14.5 | 371 | 1.12 | 140 |
| `quic-datagrams` | 1.8 | 6.3 | 5.4 | 7.7 | 411 | 1.50 | 145 |
| `kcp` | 1.7 | 33 | 32 | 34 | 422 | 1.98 | 209 |
| `kcp-twice` | 1.7 | 3.2 | 2.9 | 3.7 | 471 | 5.64 | 493 |
| `kcp-fec` | 1.7 | 4.9 | 4.8 | 5.3 | 534 | 5.50 | 611 |
| `dtls` | 1.7 | 5.1 | 5.1 | 5.9 | 307 | 1.06 | 148 |
| `dtls-twice` | 1.6 | 4.0 | 3.1 | 4.3 | 300 | 1.98 | 276 |

### Busy: 20,000 requests a second, no added delay

| | p50, ms | p99, ms | best run's p99 | worst run's p99 | CPU, µs a message | packets a message | bytes a message |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `keelwright` | 0.3 | 1.6 | 1.3 | 1.7 | 24 | 0.58 | 233 |
| `quic-streams` | 0.4 | 16.0 | 1.5 | 31 | 54 | 0.66 | 124 |
| `quic-one-stream` | 0.5 | 20 | 2.5 | 27 | 48 | 0.48 | 120 |
| `quic-datagrams` | 0.4 | 49 | 36 | 54 | 48 | 0.50 | 131 |
| `kcp` | 23 | 61 | 60 | 65 | 52 | 0.91 | 156 |
| `kcp-twice` | 0.5 | 3.2 | 2.9 | 13.5 | 66 | 2.15 | 312 |
| `kcp-fec` | 0.6 | 3.1 | 2.4 | 3.6 | 66 | 1.95 | 394 |
| `dtls` | 0.4 | 2.1 | 2.0 | 2.1 | 49 | 0.59 | 133 |
| `dtls-twice` | 0.4 | 1.6 | 1.3 | 2.3 | 55 | 1.04 | 247 |

### Busy: 20,000 requests a second, 1 ms added to the round trip

| | p50, ms | p99, ms | best run's p99 | worst run's p99 | CPU, µs a message | packets a message | bytes a message |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `keelwright` | 1.5 | 3.3 | 3.1 | 3.4 | 22 | 0.52 | 231 |
| `quic-streams` | 2.7 | 84 | 84 | 352 | 42 | 0.36 | 117 |
| `quic-one-stream` | 3.4 | 102 | 55 | 103 | 29 | 0.26 | 113 |
| `quic-datagrams` | 156 | 733 | 583 | 795 | 13 | 0.13 | 131 |
| `kcp` | 26 | 64 | 62 | 86 | 51 | 0.95 | 159 |
| `kcp-twice` | 1.7 | 6.0 | 5.1 | 7.8 | 65 | 2.20 | 315 |
| `kcp-fec` | 1.8 | 3.8 | 3.7 | 4.8 | 65 | 1.98 | 392 |
| `dtls` | 1.5 | 5.6 | 5.0 | 6.0 | 47 | 0.61 | 131 |
| `dtls-twice` | 1.6 | 3.2 | 3.2 | 3.4 | 54 | 1.04 | 242 |

One link says nothing of an acceptor with 400 of them, of bursts of loss, or of large messages. Those were not compared.

### What we got wrong

- We had ruled out KCP for its 30 ms timeout. Redundancy hides that from the p99, and on a quiet link it is then faster than ours.
- The first resender for DTLS had a fixed timeout, and flooded the link whenever a process was held up. That was unfair to it, so the timeout now follows the round trip.
- With two threads for each process, DTLS took 1.6 to 1.9 times the CPU that it takes with one, and ours 1.3 to 1.6. All now have one.
- At ordinary priority, every p99 was over 6 ms, and mostly measured the scheduler. Ours was the lowest in most of those runs, which flattered it.

## The codec

Each message is for a booking with five services and payloads of 64 bytes, alone in its envelope except in the last column. Protobuf is google.golang.org/protobuf v1.36.12, with flattened messages and reused buffers.
Vtprotobuf also decodes without copying strings or bytes. No encoder allocates. These are medians of three runs in turn on the same busy machine, at a raised but not real-time priority.
One codec's times varied up to twofold between runs. The allocations and sizes are exact.

| message | codec | encode, ns | decode, ns | decode, allocations | decode, bytes allocated | bytes sent | bytes sent for each of eight |
| --- | --- | --: | --: | --: | --: | --: | --: |
| Submit | keelwright | 226 | 803 | 2 | 336 | 433 | 423 |
|  | protobuf | 434 | 1,797 | 22 | 1112 | 456 | 456 |
|  | vtprotobuf | 93 | 744 | 10 | 680 | 456 | 456 |
| Prepare | keelwright | 64 | 257 | 1 | 144 | 183 | 173 |
|  | protobuf | 264 | 566 | 5 | 352 | 190 | 190 |
|  | vtprotobuf | 46 | 133 | 1 | 176 | 190 | 190 |
| Vote | keelwright | 36 | 189 | 1 | 112 | 42 | 32 |
|  | protobuf | 162 | 293 | 3 | 192 | 47 | 47 |
|  | vtprotobuf | 26 | 118 | 1 | 160 | 47 | 47 |
| Phase2a | keelwright | 90 | 482 | 2 | 208 | 91 | 81 |
|  | protobuf | 215 | 858 | 11 | 512 | 97 | 97 |
|  | vtprotobuf | 49 | 446 | 5 | 416 | 97 | 97 |
