# core-48. Submitting again restarted the wait in the client's line

**How it showed.** In the audit's `resubmission` and `agent-resubmission` (seeds 2056886009 and 3068839677), on a machine short of CPU, answers took up to 7.5 s with every acceptor up. That breaks O3.

**Cause.** A transaction that cannot be refused passes a full window after two seconds, and tells the coordinator how long it has waited. Both counted from the latest call. One whose caller kept giving up
stayed in line, and then had a stuck service's whole vote deadline ahead of it.

**Fix.** A submission that is repeated within half a second goes on with the same wait (`client/resume.go`). It counts once among those that have passed the window, however many calls it takes.

**Test.** `TestSubmittingAgainDoesNotRestartTheWait` (`internal/protocol/client`).
