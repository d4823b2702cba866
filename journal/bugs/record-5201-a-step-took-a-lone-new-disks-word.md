# record-5201. `Run` called a service invalid while only a new disk served

**Partly open.** The last check of the promises found it. It is what [record-5002](record-5002-a-commit-took-a-new-disks-word.md) left for steps, and `9d016a19` has it too.

**How it showed.** One acceptor had rejoined, and the other two restarted. For a service that was only down, 14 of 94 calls got `ErrInvalid`.

**Cause.** A step went by most of the acceptors that served just then, which was one.

**Fix.** While fewer than a majority serve, the service counts as unreachable.

**What is left.** The new disk's repeated answers still count once the others are back, in one to three of 95 calls. To count distinct acceptors has not been tried.

**Tests.** `TestAServiceIsInvalidOnlyOnAMajoritysWord` (`internal/steps`). `TestOneAcceptorsRepeatedAnswersMakeNoMajority` is expected to fail.
