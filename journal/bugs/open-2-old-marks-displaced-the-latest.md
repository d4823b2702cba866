# open-2. A returning acceptor's old marks displaced the latest

**Fixed.**

**How it showed.** It was found by reading, and the review of the limits then had a backup served on real processes.

**Cause.** A board kept the four marks that arrived last.

**Fix.** Beyond four, a mark that a store must have goes only once a serving process has found it and then raised its own, or a later generation has served. A bound of 2,048 in each state remains, against a stolen credential. To refuse new writers at that bound would lock out a service that keeps crashing as it starts.

**Tests.** `TestABackupIsRefusedThoughOldMarksReturn`, `TestTheOldMarksOfAnAcceptorThatReturnsDoNotDisplaceTheLatest`, and the planted bug `marks-dropped-by-arrival`.

**Cost.** Boards are longer for up to five seconds after a start, and grow with each restart of a service of an earlier release.
