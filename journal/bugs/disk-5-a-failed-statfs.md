# disk-5. A failed `statfs` made an acceptor delete its archive

**How it showed.** `statfs` failed for 6 s on three members. Afterwards a told commit was unknown.

**Cause.** Pebble reported that error as its own, which was taken for damage, and damage was deleted.

**Fix.** Pebble wants only a hint, so it is told that the call is unsupported. A damaged archive is now set aside: see [ops-3](ops-3-a-later-archive-format.md).

**Tests.** `TestAFailedStatfsDeletesNoArchive` (`internal/server`).

**Cost.** None.
