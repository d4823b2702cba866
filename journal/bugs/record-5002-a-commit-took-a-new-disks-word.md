# record-5002. After one `rejoin`, `Commit` called a service that was only down invalid

**Fixed.** The search of the core found it. It is what [record-4005](record-4005-a-new-disk-called-a-service-invalid.md) left, and `9d016a19` has it too.

**How it showed.** Of 60 programs that dialled and committed at once, 10 to 13 got `ErrInvalid`.

**Cause.** `Dial` returns once one acceptor serves. If that one had a new disk, the client had nobody else to ask, and took its word.

**Fix.** The client goes on asking until a majority has been tried, or its usual wait has ended.

**Test.** `TestAServiceIsNotInvalidOnOneAcceptorsWord` (`internal/protocol/client`).
