# time-3. Lookups after an outage were rationed to 128 a second

**How it showed.** With one acceptor away, an application looked up 30,000 ids that it had saved and never sent. The slowest waited 50 s.

**Cause.** Each such lookup leaves a veto in a store, and was charged to a rate that is meant to stop a credential from filling stores.

**Fix.** A client that may submit is not charged for vetoes, since its declined transactions leave them anyway (`chargeRecovery`, in `acceptor/orphans.go`).

**Test.** `TestLookupsAfterAnOutageAreAnsweredInTimeWhileAnAcceptorIsAway` (`verify/sim`).

**Cost.** Such a client can leave vetoes by lookups eight times as fast. Its limit of 1,024 ballots a second at each acceptor remains, and so does the rate for credentials that may only look up.
