# core-230. A late `Prepare` had a part discarded, though its register had a commit

Found by a reviewer who attacked the fix of [core-201](core-201-an-old-read-beside-a-forgotten-part.md).

**How it showed.** In an attack on [core-201's fix](core-201-an-old-read-beside-a-forgotten-part.md), in random schedules of the participant alone. A part had been found in the store, and its abort was only presumed.
A late `Prepare` came during the look in its register, or even after a commit had been seen there. The next answer, or the read of a forgotten part beside it, then had it discarded.
That is a split, with the two bad disks of [core-9](core-9-a-replaced-machine-changes-an-abort.md).

**Cause.** The `Prepare` took the part in hand again, and only a part that waits bars an abort. The fix of core-201 made that likelier, since a forgotten part no longer waits beside it.

**Fix.** Once the look has begun, the `Prepare` of such a part is dropped, as the network might have done (`onPrepare`, in `participant/participant.go`). Its coordinator gets no vote until it inquires.

**Tests.** `TestALatePrepareDoesNotEndTheLook` (`internal/protocol/participant`), and the planted bug `late-prepare-ends-the-look`.

A part that is in hand before the abort comes is still not looked at, which is open under core-9. The store cannot answer for a part that is half prepared, so such a look could keep the other parts' locks for as long as a handler hangs.

**Attacked** by a tester on real processes, with 23 replaced machines, two services in one slow store, 129 kills and 90 pauses. In 51,975 commits there was no split or kept lock.
The look ran 247 times, but never met a late `Prepare`, so only the test exercises this fix.
