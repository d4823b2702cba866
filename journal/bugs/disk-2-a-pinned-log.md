# disk-2. One waiting transaction stopped the log from being trimmed

**How it showed.** With an acceptor away and one lookup waiting, both other logs grew by 7.5 MB a second, without end.

**Cause.** A busy epoch was copied forward only after eight million records, and each sync takes 4 KiB however little it holds.

**Fix.** An epoch is also copied forward once it has pinned the log for 10 s more than its submit window, oldest first (`Acceptor.Checkpoint`).

**Tests.** `TestTheLogStaysSmallWhileOneTransactionWaits` (`internal/server`).

**Cost.** Such an epoch is written again every half minute. At most 16 are at each checkpoint, as before.
