# disk-13. Lookups that waited in many epochs still pinned the log

**How it showed.** An acceptor was away, and lookups for a service that was down kept coming, for ever more epochs. The log grew steadily, at about a third of the rate at which it was written.

**Cause.** [disk-2](disk-2-a-pinned-log.md)'s fix copied 16 epochs forward at each checkpoint, however many were waiting.

**Fix.** A checkpoint copies half of those that pin the log, if that is more.

**Test.** `TestLookupsThatWaitInManyEpochsDoNotPinTheLog` (`internal/protocol/hostile`).

**Cost.** Each such epoch is written again about every 40 s, so a checkpoint takes longer while hundreds wait.
