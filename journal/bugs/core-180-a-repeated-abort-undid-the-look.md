# core-180. A busy store never discarded two parts of one transaction

**How it showed.** In an attack on [core-9's last fix](core-9-a-replaced-machine-changes-an-abort.md). A store served two services, and held both parts of a hundred aborted transactions. It took 5 ms for each call, one at a time.
After a minute all the locks were still held, where they had gone in 2 s before that fix. It took a replacement, or a service that was away for longer than the retention. That broke P4.

**Cause.** Each answer from the acceptors had every part's register read again, and the parts were discarded only if all the reads ended between two answers.

**Fix.** An answer undoes no read, unless a commit has been found (`abortUnlessAccepted`, in `participant/register.go`). The reads can now be further apart, so a part that a replica has applied meanwhile counts as such a commit.

**Tests.** `TestTwoPartsInABusyStoreAreDiscardedThoughTheAbortIsRepeated` and the one after it (`internal/protocol/participant`), and the planted bug `answer-undoes-the-look`. Those locks go in 2 s again.

Somebody else has tried to break the fix, with failed reads, a replica that works between two reads, and answers that differ. They found [core-201](core-201-an-old-read-beside-a-forgotten-part.md) and [core-202](core-202-a-vague-answer-undid-the-look.md).
