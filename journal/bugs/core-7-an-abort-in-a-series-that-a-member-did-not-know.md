# core-7. Two lost disks contradicted an abort in a series that the third member did not know

**How it showed.** The client was told *aborted*, and then both services applied their parts.

**Cause.** That member counted towards a wide quorum, so no store recorded the abort. It could not then tell the new disks that the series was older than they.

**Fix.** `Phase2b` says if its sender does not know the series, and the quorum then needs a participant.

**Tests.** `TestTwoLostDisksDoNotContradictAnAbortInASeriesThatTheThirdNeverHeardOf` (`internal/protocol`).

**Cost.** One byte in each `Phase2b`.
