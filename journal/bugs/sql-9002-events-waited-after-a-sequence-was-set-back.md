# sql-9002. Events waited for up to a minute after the outbox's sequence was set back

**Fixed** for a relay whose role may read the sequence, as its owner may.

**How it showed.** After an import, a common script sets each sequence to its table's highest number. The outbox is usually empty, so its numbers began again at 1. New events then waited for up to a minute, and a later one with the same key could have overtaken them.

**Cause.** Their numbers lay before [the relay's cursor](../outbox-cursor.md), which came in `9f840239`.

**Fix.** Each pass also reads the sequence's last number, and goes back to the start if that is before the cursor. The search once a minute remains for other roles, and for a sequence that has risen again between two passes.

**Test.** `TestAnEventIsSentSoonAfterItsSequenceWasSetBack`.

**Cost.** A look in the catalog in each pass, with no further round trip.
