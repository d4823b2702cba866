# core-181. A commit that had been outbid kept locks after a replacement

**Partly open.** It is fixed in every store that Keelwright ships. It is a miss against P4. No outcome changes.

**How it showed.** In the model, with three ballots and one empty disk, and then in a schedule of the real code. A majority accepted a commit, and one of its members was replaced. A higher ballot chose an earlier abort, on the services' promises.
The commit's proposal then reached the services late, and the abort's never did. They took that for a replaced machine's commit, and kept their locks for an operator.

**Cause.** A register records a proposal that is below its promise. [Core-9's fix](core-9-a-replaced-machine-changes-an-abort.md) took it that with F bad disks no register has a commit that is aborted, which had been checked only with two ballots.

**Fix.** A service does not record a commit that is below a promise which it has seen in the register (`startRecovery`, in `participant/register.go`). It would not have counted, so this is as if the message had been lost, which the model allows.

**Tests.** `TestAnOutbidCommitKeepsNoLockAfterAReplacement` (`internal/protocol`), and the planted bug `outbid-commit-is-recorded`.

Somebody else has gone through merged requests, a promise that was never synced, and a part that is prepared again, and found no break: a report is always the store's own record, and counts only if that shows the ballot.

**Another replica.** The late proposal was still recorded by a process that had not seen the promise. Only the store can compare the two in one step, so now it ignores a proposal below its promise (`Register.Raise`).
The tests are `TestAProposalBelowThePromiseIsIgnored` (`store/embedded`), a case of the SQL stores' suite, and a case of the test above. It costs nothing, and no format changed.

**What is open.** A store of one's own, or a service that keeps its own records, may still record it, as the contract of `9d016a19` told it to. That case of the test is expected to fail.
Any one service that discards its part ends the wait for the others. Otherwise `force` does, after the retention. To demand the new rule would stop those programs for the sake of a rare wait.
