# disk-8. A running acceptor formatted a directory in place of a detached volume

**How it showed.** Within 2 s of the volume going, it served from a directory of its own making.

**Cause.** The label was checked only at the start, so the missing log was taken for damage.

**Fix.** The label is checked before each repair and each retry, and the lock is taken again. Without a label the acceptor waits.

**Tests.** `TestARunningServerDoesNotFormatInPlaceOfAVolumeThatHasGone` (`internal/server`).

**Cost.** None.
