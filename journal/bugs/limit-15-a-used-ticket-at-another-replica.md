# limit-15. A used ticket ran its handler again at another replica

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** A caller with no credential sent a proxy's logged headers to a second replica, with another account in the body. It got that account's balance, under the real client's name, and the row stayed locked for three seconds. Nothing committed.

**Cause.** Only the process that admitted a ticket remembers it, and the ticket did not cover the body.

**Fix.** `kwhttp` sends a seal, which is a salted hash of the body, and derives the ticket's secret from it (`internal/ticket/body.go`). The service refuses a sealed ticket with any other body, or with no seal. The ticket keeps version 2, so services and callers can be upgraded in any order. A new version would have stopped joined calls during a rolling upgrade, for half a fix.

Every store that Keelwright ships also records each ticket before its handler runs, outside the work, so that an abort leaves the record. It is a claim, which expires like a key, so no format changes. A replica of 9d016a19 neither writes nor reads it.

That left three gaps, which are now closed:

- A store of the application's own, or a wrapper that hid `UseTicket`, recorded nothing. Such a service now refuses every ticket, and says which method it lacks.
- PostgreSQL and the embedded store did not wait for the record's flush, so a crash could forget a ticket whose reply had been shown. A handler now runs only once the record is durable. To wait only before the reply would have missed a gRPC stream's messages, and saved only the handler's own time.
- The libraries [did not seal a body](lang-6002-a-librarys-ticket-covered-no-body.md).

**Options that were rejected.** Refusing a ticket from before the process started would fail honest calls from a slow clock, and still admit those of a fast one. Binding a ticket to one process takes a second round trip for every call, which a gRPC stream cannot make.

**Tests.** `TestATicketIsGoodForNoOtherBody`, `TestAUsedTicketRunsNoHandlerAgain`, and `TestAStoreThatKeepsNoTicketsRunsNoJoinedCall` (`verify/e2e/middleware`). `TestATicketIsDurableBeforeItsHandlerRuns`, and `TestAUsedTicketOutlastsACrash` in both PostgreSQL stores. Each SQL store has the case "a ticket is used once". The other two have `TestATicketCannotBeUsedAgainAtAnotherReplica` and `TestATicketIsUsedOnceThroughACrashAndThenExpires`.

**Cost.** Each joined call takes one more round trip, and a row for a minute beyond the cluster's retention. It also takes a flush, which concurrent calls share, and in a SQL store up to eight more connections. On a very slow disk those flushes [use up the lease](core-4104-a-tickets-sync-used-up-the-lease.md). The embedded store sweeps the records only with its keys, four times in their retention. Joined calls fail while maintenance locks that table. Each end hashes the body, and the service holds it in memory, as the caller already did. That was not timed. A proxy may no longer rewrite the body. Whoever has the headers can test a guess at the body.
