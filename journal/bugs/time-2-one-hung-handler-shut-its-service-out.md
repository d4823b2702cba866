# time-2. One handler that never returned shut its service out

**How it showed.** With nothing down, every transaction of a service was refused, hours after one of its handlers had deadlocked.

**Cause.** The participant never settled the epoch of a part that was still preparing. The acceptors kept every later list of that series, and refused the service at 65,536.

**Fix.** A transaction that has its outcome, and waits only for handlers, no longer holds its epoch back (`onlyAwaitsHandlers`, in `participant/settlement.go`). That includes one that committed through another replica. Whatever the store holds, or is finishing, still does.

**Test.** `TestOneHandlerThatNeverReturnsDoesNotShutItsServiceOut` (`verify/sim`).

**Cost.** A store must look at its floor again after a slow handler; see [core-17](core-17-a-handler-that-outlasts-the-retention.md).
