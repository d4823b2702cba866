# One packet size that every path carries

**Problem.** Packets were up to 1,452 bytes. VXLAN and WireGuard carry less, and often drop fragments. A handshake fills its packets, so no client could connect there, and the error blamed
the acceptors.

| option | |
| --- | --- |
| a setting | Somebody has to know to set it. |
| probe for the largest size, as RFC 8899 does | Only argued. A route can shrink in mid-session, so it needs a safe size to fall back to, segments that fit that size, and a way to tell a narrow path from 5% loss. |
| **always use the safe size** (`6cde695`) | Kept. It is 1,200 bytes, as in QUIC. |

Probing could only let a full packet be a fifth larger, and at Harborline's peak the mean packet has about 300 bytes. A path that carries less than 1,200 bytes is still of no use, but the
dialer now says that small packets passed and what to check.

## What went wrong

We first cut the segment to 960 bytes, so that it always fitted beside the longest acknowledgement bitmaps. `TestLossOnALongLinkIsNotBeingBehind` then failed, since its messages took two segments.
A packet may now leave the bitmaps to another, and a segment holds 1,100 bytes.

The test still failed, and the old code turned out to fail it on 25 seeds of 40. One segment that was lost several times in a row stopped its whole lane. It is now resent in three copies when
it is about to (`3d2be17`), and 4 seeds of the 40 fail. The test keeps its seed.
