# core-16. A part that waited for an operator kept every later list

**How it showed.** A restored store held a part whose outcome had expired ([core-3](core-3-a-store-discarded-a-commit-that-had-expired.md)). The acceptors then kept each later list of that series that named the service. At 65,536 they would have refused it, as in [time-2](time-2-one-hung-handler-shut-its-service-out.md).

**Cause.** The part held its epoch back from being settled, although that epoch's list was gone already.

**Fix.** It no longer does (`Reviewed`, in `participant/settlement.go`).

**Test.** `TestAPartThatWaitsForAnOperatorKeepsNoLaterLists` (`internal/protocol`).

**Cost.** None.
