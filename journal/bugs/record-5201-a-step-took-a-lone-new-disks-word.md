# record-5201. `Run` called a service invalid while only a new disk served

**Fixed.** The last check of the promises found it. It is what [record-5002](record-5002-a-commit-took-a-new-disks-word.md) left for steps, and `9d016a19` has it too.

**How it showed.** One acceptor had rejoined, and the other two restarted. For a service that was only down, 14 of 94 calls got `ErrInvalid`.

**Cause.** A step went by most of the acceptors that served just then, which was one.

**Fix.** While fewer than a majority serve, the service counts as unreachable.

**The second fix.** The new disk's repeated answers still counted once the others were back, in one to three of 95 calls. A step now counts each acceptor once. And a disk that [lacks the record](../who-has-the-record.md) no longer says *invalid* at all.

**Tests.** `TestAServiceIsInvalidOnlyOnAMajoritysWord` (`internal/steps`). `TestOneAcceptorsRepeatedAnswersMakeNoMajority` is of the second fix.
