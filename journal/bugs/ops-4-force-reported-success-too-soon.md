# ops-4. `force --abort` reported success, and the transaction then committed

**How it showed.** The logs failed during the call. It said that the services were told, and they were not.

**Cause.** The server answered once the ballot had begun.

**Fix.** It answers once the services have been told. Two faults that were found by reading went with it. The ballot now needs every member's promise, so one that has just decided the transaction stops it. And the order is saved, so the opposite one is refused.

**Tests.** `TestForceReportsSuccessOnlyOnceTheServicesAreTold` (`internal/server`), and `TestNothingIsForcedBothWays` and `TestNothingIsForcedAgainstAnOutcomeThatAnotherMemberHasJustFound` (`internal/protocol/acceptor`).

**Cost.** The command asks the acceptors in turn, and waits for two syncs at each. Each order stays in the log for good, and a mistaken one cannot be taken back.
