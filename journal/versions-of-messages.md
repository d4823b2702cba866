# Versions of the messages

**Problem.** A reader of version 5 hangs up on a tag that it does not know, and nothing told a sender what its peer knew. So every new fact was hidden in an old field.
A peer's release was bit 40 of a counter, or a flag of a mark, or the priority of a handshake. Six fields lay inside a mark's key. Pauses and telemetry were calls that named no service, and three facts were English sentences that the receiver compared.
Two of those disguises had collided: a notice of a pause and a notice of an unknown service had one tag, and a pause of a service with eight letters has the length of the other.
The branches for earlier releases also hid three wrong answers: [open-4](bugs/open-4-a-part-with-no-origin.md), [open-7](bugs/open-7-old-programs-at-a-split.md) and [limit-13](bugs/limit-13-old-processes-are-trusted-to-be-gone.md).

None of the options that lost was built. The reasons are arguments, and the sizes are counted.

## Agreeing on a version

| option | verdict |
| --- | --- |
| TLS's ALPN | Chosen (`880259a2`). It is authenticated and takes no round trip. `3970b333` offers nothing and ignores an offer, which then means version 5. |
| A first message | The link keeps no order, so everything else would wait for it, or go in version 5. |
| A byte of the knock | Anybody on the path could change it, and a dialer would learn nothing of its listener. |

## Adding a field

A message outside the commit path has a length, so a reader skips what follows the fields that it knows. `codec.added` puts such a frame round further fields of any message or list item, and an absent field is zero.
To number every field, as Protocol Buffers do, would take a byte for each, and a second codec beside the one that version 5 needs.

The messages of the commit path have no frame. Version 5 had used up its tags of one byte, so version 6 numbers those messages apart, and has about forty codes left for them.

| | version 5 | version 6 |
| --- | --: | --: |
| a commit's six messages, in bytes | 256 | 256 |
| allocations to write them | 0 | 0 |
| allocations to read them | 8 | 8 |
| an empty `Notice`, in bytes | 13 | 15 |
| a first `Post`, in bytes | 39 | 51 |

A wrong guess: `Ask` was framed at first. Forty lookups then no longer fitted in a packet, which a test of floods noticed. Every message that may be sent for each transaction now has a short code.

`Paused` and `NoKey` are causes. Metrics and the public errors keep the general causes, so no dashboard or program changes.
A call's reply passes from service to client with no handshake between those two, so it has only general causes too, and a few of its failures are still told apart by their words.

## The disk

| option | verdict |
| --- | --- |
| Always write 6. | No acceptor could be rolled back, whether or not it had saved anything new. |
| Write 5 until every peer speaks 6. | A new field would be silently lost from the log meanwhile, and each rule that saves one would have to allow for that. |
| Write each record in the oldest version that has room for it. | Chosen. The encoder notices an added field that is not zero. The directory's label rises just before the first such record, so `3970b333` refuses exactly the disks that it would misread. |

A marshalled transaction is such a record, so both releases read it.

## Programs from before 3970b333

They write version 5 too. Each of these lacks a flag that `3970b333` always sets, and is refused (`a61f62f5`).

| program | what gives it away |
| --- | --- |
| an acceptor of `28b0bb78` | its `Hello`, and to a service its `Board` |
| a client or a command of `28b0bb78` | its handshake does not yield |
| a service of `9d016a19` or earlier | its `Post` |

The acceptors and clients of `9d016a19` send nothing that differs, so the guide has the operator check.
A dialer that refused its listener logged an error at each try, 641 lines in a minute, since the old peer's own dials kept renewing the call. The node now logs that, once a second at most.

## Tests

`internal/wire/testdata` has envelopes that `3970b333` wrote, which must pass through version 6 unchanged. The simulator has seeds in which processes speak version 5 until they restart. They run today's rules, so only `verify/e2e/upgrade` and the audit meet the earlier code.

## Version 7, and the end of version 5 on the link

**The problem.** `aeb32630` counts as released, so its version 6 is fixed, and the fixes to a store's check need new fields. A third version on the link would have meant teaching 0.1.0 each fix, or keeping its wrong answers while it is connected.

**What was built.** `codec.since` leaves a field out of an earlier version, and a record is still saved in the oldest version that has room for it. A peer that offers no protocol in its handshake is refused, and told why.
That one test replaces three ways of telling older programs apart, and it also catches the acceptors and clients of `9d016a19`, which those could not. The code that kept 0.1.0 away from spares and from series that leave a member out is gone, with its two tests.

**What went wrong.** The refusal first shared the node's bound of one warning a second. Eight old programs knocked at steady intervals, and one acceptor's turn never came in 250 warnings. Each is now logged once.

**What stays.** `v5.go` still has the forms of some messages that are never saved. Disks are written in that version, so it was left whole.
