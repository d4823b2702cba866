# core-4111. A noticed old disk and a silent one aborted a told commit

**Fixed,** by undoing the attempt at [open-24](open-24-a-noticed-old-disk-loses-its-vote.md) that caused it. No release had it. Found by the attack on that change.

**How it showed.** In an even group, one service applied its part and the other discarded it.

**Cause.** A quorum counted the noticed disk, though the silent one had already used up the group's one forgetful voter.

**Test.** `TestANoticedOldDiskDoesNotVoteBesideASilentOne` (`internal/protocol`).
