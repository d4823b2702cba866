# ops-20. Nothing gave an operator the id of a part whose epoch was lost

**How it showed.** The runbook was followed with real processes. A group lost every disk, and a restored embedded store held seven parts from before. They kept their locks, and were in no log and not in `pending`.
The runbook said to take the ids from the store, but the embedded store has no tool for that.

**Cause.** A service logged a part only when an acceptor said that its outcome had expired. Here no acceptor says anything.

**Fix.** A service logs each part that its store has held for ten seconds, once, whatever the reason (`overdueParts`, in `internal/sdk`). That covers every store, and the agent.

**Test.** `TestAnOperatorLearnsTheIDOfAPartWhoseEpochIsLost` (`cmd/keelwright`).

**Cost.** A long outage adds a line for each held part at each replica, at up to twenty a second.
