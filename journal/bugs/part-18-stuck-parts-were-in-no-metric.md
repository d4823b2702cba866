# part-18. A part that a store could not finish, or had lost, was in no metric

**How it showed.** By reading. Only the service's log said so, and the acceptors had long decided.

**Cause.** Services and agents had no metrics.

**Fix.** `Trace.Stuck` gives the number of parts whose outcome the store has failed to apply, or which wait for an operator. `keelwright agent --metrics` serves that and a count of `Trace.Lost`.

**Test.** `TestAPartThatCannotBeFinishedOrIsLostShowsInTheMetrics` (`internal/agent`).

**Cost.** A pass over the pending parts twice a second, if anybody listens. A service in Go exports the numbers itself, so that the SDK needs no library for metrics.
