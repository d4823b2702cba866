# limit-31. `pending` does not list a part of which no disk knows

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** A service holds a part, and every disk that knew of its epoch is lost. The part keeps its locks, and `pending` says that nothing is undecided. By the runbook, the same follows when such a group retires while a service is away.

**Cause.** `pending` lists what acceptors coordinate, and the decided parts that services report. This part is neither. Only its service's log has its id, which `force` needs.

**Fix.** An acceptor keeps the questions of services that have waited five seconds, and that it cannot take up (`acceptor/strays.go`). `pending` lists them, at a successor too, and `force` ends each.
`retire` was not made to refuse while a service is away, since one that is gone for good would then be a dead end.

**Tests.** `TestAHeldPartIsReleasedOrListedByPending` (`cmd/keelwright`), and `TestAPartThatNoStoreHoldsDoesNotHoldUpARetirement` (`internal/protocol`) for a successor.

**Cost.** An acceptor keeps up to 1,024 such questions for each credential.
