# limit-15. A used ticket runs its handler again at another replica

**Open.** Found by the outside search of the documents' warnings. It is fixed for every store that Keelwright ships, in every language and over gRPC, and not for an application's own.

**How it showed.** A caller with no credential sent a proxy's logged headers to a second replica, with another account in the body. It got that account's balance, under the real client's name, and the row stayed locked for three seconds. Nothing committed.

**Cause.** Only the process that admitted a ticket remembers it, and the ticket did not cover the body.

**What is fixed.** `kwhttp` sends a seal, which is a salted hash of the body, and derives the ticket's secret from it (`internal/ticket/body.go`). The service refuses a sealed ticket with any other body, or with no seal. The ticket keeps version 2, so services and callers can be upgraded in any order. A new version would have stopped joined calls during a rolling upgrade, for half a fix.

Those stores also record each ticket before its handler runs, outside the work, so that an abort leaves the record. It is a claim, which expires like a key, so no format changes. A replica of 9d016a19 neither writes nor reads it.

**What is left.** With an application's own store, or a wrapper that hides `UseTicket`, a used ticket still runs for 30 seconds at another replica or after a restart. The body is then covered only between `kwhttp`'s two ends. The contract of `9d016a19` has no call that tests and sets a record outside a transaction, so such a store has to add that method. PostgreSQL and the embedded store do not wait for the record's flush, so a crash can forget the tickets of the last moment's tries that had not voted.

**Options that were rejected.** Refusing a ticket from before the process started would fail honest calls from a slow clock, and still admit those of a fast one. Binding a ticket to one process takes a second round trip for every call, which a gRPC stream cannot make.

**Tests.** `TestATicketIsGoodForNoOtherBody`, `TestAUsedTicketRunsNoHandlerAgain`, and the marked `TestAUsedTicketRunsNoHandlerAgainWhateverTheStore` (`verify/e2e/middleware`). Each SQL store has the case "a ticket is used once". The other two have `TestATicketCannotBeUsedAgainAtAnotherReplica` and `TestATicketIsUsedOnceThroughACrashAndThenExpires`.

**Cost.** Each joined call takes one more round trip, and a row for a minute beyond the cluster's retention. In MariaDB and MySQL it also takes a flush, on up to eight more connections. Reservations take up to four more connections. The embedded store sweeps the records only with its keys, four times in their retention. Joined calls fail while maintenance locks that table. Each end hashes the body, and the service holds it in memory, as the caller already did. That was not timed. A proxy may no longer rewrite the body. Whoever has the headers can test a guess at the body.
