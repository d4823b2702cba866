# limit-31. `pending` does not list a part of which no disk knows

**Open.** Found by the outside search of the documents' warnings.

**How it showed.** A service holds a part, and every disk that knew of its epoch is lost. The part keeps its locks, and `pending` says that nothing is undecided. By the runbook, the same follows when such a group retires while a service is away.

**Cause.** `pending` lists what acceptors coordinate, and the decided parts that services report. This part is neither. Only its service's log has its id, which `force` needs.

**A fix, not yet tried.** Have services also report old undecided parts, and have `retire` refuse after lost disks while a known service is away.

**Test.** `TestAHeldPartIsReleasedOrListedByPending` (`cmd/keelwright`), whose case with a lost disk is marked.
