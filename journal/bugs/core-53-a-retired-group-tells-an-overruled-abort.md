# core-53. A retired group could tell an abort that its successor had overruled

**How it showed.** Every disk was whole. A group retired, but a partition kept that from two of its members and a client. A lying service disputed a presumed abort before the successor,
and an operator forced a commit, which an honest service applied. The liar then vetoed its part before the two, and they told the client *aborted*.
The reverse happened too: a successor told an abort while an operator forced it at the group that was retiring.

**Cause.** [core-42](core-42-a-veto-during-force.md)'s agreement was among the members of one group, and around a retirement two groups have the list.

**Fix.** An acceptor tells a presumed abort only while, for all it knows, its group answers for it (`mayTell`, in `acceptor/findings.go`). A retiring member agrees to no commit, and what all had agreed before binds the successor.
A successor agrees only once each old member has confirmed that it knows of the retirement, after handing over all that it told (`mayAgree`). It keeps calling them until then, and `retire` waits for that.

**Tests.** `TestARetiredGroupDoesNotTellAnAbortThatItsSuccessorHasOverruled` and the three after it (`internal/protocol`), `TestARetirementIsConfirmedBeforeItsMachinesAreSwitchedOff` (`internal/server`), the model in `verify/model/disputes/retirement.go`, and two planted bugs.

**Cost.** A new kind of finding, which earlier builds cannot read, so finish an upgrade before retiring a group. `force --commit` of a dispute is refused while the group retires.
If a member dies between the handover and its confirmation, `retire` warns after ten seconds, and that refusal lasts until the member is started again, if need be on an empty disk.

**Rejected.** To silence a member once its handover is done, or to have it ask the successor first, would make locks wait while a majority can talk.
