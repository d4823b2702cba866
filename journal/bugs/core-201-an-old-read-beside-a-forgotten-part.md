# core-201. A part was discarded on an old read, once the store had forgotten the other

**How it showed.** In an attack on [core-180's fix](core-180-a-repeated-abort-undid-the-look.md), in a test of the participant alone. A store held two parts of a transaction whose abort was only presumed. One register was read, and then the store was out of that replica's reach.
Meanwhile another replica could accept a replaced machine's commit for both, and apply the second. If the floor passed it too, the first was discarded. That is a split, with the two bad disks of [core-9](core-9-a-replaced-machine-changes-an-abort.md).

**Cause.** That fix lets a read stand until the other parts have been read. It took a forgotten part for one without a commit, though it may have been applied.

**Fix.** A forgotten part is dropped, and the others are read again (`judgeAbort`, in `participant/register.go`). That costs one more read of each.

**Tests.** `TestAPartIsReadAgainIfTheOtherHasBeenForgotten` (`internal/protocol/participant`), and the planted bug `forgotten-part-ends-the-look`.

Somebody else has tried to break the fix, with random schedules of up to four parts in one store: failed and reordered calls, a replica at work, a rising floor, and late messages. They found no panic, leak or kept lock, but [core-230](core-230-a-late-prepare-ended-the-look.md).
