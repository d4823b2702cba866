# disk-22. A start that the archive interrupted gave up a whole disk

**How it showed.** `TestAFailingDiskLeavesAndReturns` failed once. An acceptor whose disk worked again said that it had lost synced writes. It had lost none, but counted as a bad disk until it had caught up. No answer was wrong.

**Cause.** If the archive has never been flushed, a start looks for each list in it. When the archive failed just then, the lists seemed lost, and the acceptor gave up its claim to its earlier writes.
The start then failed, but had already saved that in the log. We inferred this from that run's log, and the new test gives the same warning.

**Fix.** Once the archive has failed, a start saves nothing more (`storage.Append`, in `internal/server/incarnation.go`).

**Test.** `TestAStartThatTheArchiveInterruptsDoesNotGiveUpTheDisk` (`internal/server`).

**Cost.** None.

**Tried.** To save nothing after any failure of the archive. A running acceptor could then trim its log against a checkpoint that it had not written.

**Attacked** by somebody else. A start that had failed could still mark the archive as the one that its log relies on. A real archive would have lost that mark unflushed, but it is no longer written (`TestAFailedStartDoesNotMarkTheArchiveAsTheLogs`).

That change was read by a third person, who found no fault. A start drops records only once the archive has failed, and that error is never cleared, so the mark cannot be written without them.
