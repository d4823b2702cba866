# limit-15. A used ticket runs its handler again at another replica

**Open.** Found by the outside search of the documents' warnings. Between `kwhttp`'s two ends the replayer can no longer choose the body.

**How it showed.** A caller with no credential sent a proxy's logged headers to a second replica, with another account in the body. It got that account's balance, under the real client's name, and the row stayed locked for three seconds. Nothing committed.

**Cause.** Only the process that admitted a ticket remembers it, and the ticket did not cover the body.

**What is fixed.** `kwhttp` sends a seal, which is a salted hash of the body, and derives the ticket's secret from it (`internal/ticket/body.go`). The service refuses a sealed ticket with any other body, or with no seal. The ticket keeps version 2, so services and callers can be upgraded in any order. A new version would have stopped joined calls during a rolling upgrade, for half a fix.

**What is left.** For 30 seconds the same request, with the same body or with none, still runs at another replica or after a restart. Over gRPC, and where either end is in Java, TypeScript or Python, the body is not covered. Those libraries would have to give the agent a seal, and read the body before they join.

**Options that were rejected.** Refusing a ticket from before the process started would fail honest calls from a slow clock, and still admit those of a fast one. Binding a ticket to one process takes a second round trip for every call, which a gRPC stream cannot make. The whole fix is a record of used tickets in the store, written outside the work. That needs a new table in each SQL store, and has not been tried.

**Tests.** `TestATicketIsGoodForNoOtherBody`, and the marked case of `TestAUsedTicketRunsNoHandlerAgain` (`verify/e2e/middleware`).

**Cost.** Each end hashes the body, and the service holds it in memory, as the caller already did. That was not timed. A proxy may no longer rewrite the body. Whoever has the headers can test a guess at the body.
