# part-3. The TypeScript example participant lost commits in a restart that overlapped

**How it showed.** It answered *committed* for two bookings, and afterwards had only the second.

**Cause.** `customs/participant.ts` read its file once and took no lock. The agent's open connection still reached the old process, and the new one then overwrote what that had saved.

**Fix.** It locks a file beside its data before it reads anything, and does not start if another process has the lock. To ask whether the socket answers would not do, since two that start at once would both hear nothing. The Python example keeps nothing in memory, and each of its calls is a SQLite transaction, so it does not have the bug. The Go examples use the ready-made stores.

**Tests.** `TestCustomsKeepsACommitThroughARestartThatOverlaps` and `TestOfTwoCustomsThatStartAtOnceOnlyOneRuns` (`examples/harborline`).

**Cost.** On Linux the example needs the `flock` command, since Node has no such call. Its way of locking on macOS has not been run.
