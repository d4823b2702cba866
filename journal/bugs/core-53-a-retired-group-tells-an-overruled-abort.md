# core-53. A retired group can tell an abort that its successor has overruled

**Open.**

**How it showed.** Every disk was whole. A group retired, but a partition kept that from two of its members and a client. A lying service disputed a presumed abort before the successor,
and an operator forced a commit, which an honest service applied. The liar then vetoed its part before the two, and they told the client *aborted*.

**Cause.** [core-42](core-42-a-veto-during-force.md)'s agreement is among the members of one group. A member goes on answering after it has said that its handover is done, and findings pass only from a group to its successor.
By reading, the reverse can happen too: a successor tells an abort while an operator forces it at the group that is retiring.

**Test.** `TestARetiredGroupDoesNotTellAnAbortThatItsSuccessorHasOverruled` (`internal/protocol`), which is expected to fail.

**Left to try.** Neither of these has been attempted. To silence only the members that know of the retirement would not do, since those two do not.

- A retiring member tells a presumed abort, or agrees to commit it, only once a member of the successor has saved that. Such locks would then wait while the whole successor is away.
- A member saves that its handover is done, and then passes on every question about a presumed abort to the successor.
