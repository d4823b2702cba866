# fix-33101. A switchover by freezing lost ordinary writes that were in progress

**Fixed,** but for the forms of statement that [fix-33104](fix-33104-a-connection-in-use-missed-a-freeze.md) lists. The fixes in `bf472516` and `7cb58c54` missed it, and the guide's freeze, which exposes it, came with them. The attack on those fixes found it, on real processes.

**How it showed.** A primary with two standbys was frozen, and one was promoted. A slow `INSERT` in Go, and a transaction in Python, then committed on the old primary. The other standby acknowledged them, both requests succeeded, and the new primary had neither row.

**Cause.** `default_transaction_read_only` does not touch a transaction that has begun, and the pools checked their server only before a statement.

**Fix.** Whatever may have committed needs the lease afterwards too. Otherwise it gives an error which says that the write may or may not last, and which `database/sql` does not take as leave to repeat it. That is `store/postgres/in_progress.go`, and the same rule in the three libraries.
MySQL's `read_only` stops a commit by itself.

A finding of its own after each write would have cost every write a round trip. The lease is enough if no standby is promoted within 100 ms of the freeze, so the guide now says to wait a second, which the reload needs in any case.

**Tests.** `TestNoOrdinaryWriteIsConfirmedOnceItsServerIsFrozen`, Python's `test_switchover.py`, TypeScript's `switchover.test.mts` and Java's `SwitchoverTest`. Each failed before.

**Cost.** Go and Python make no more checks a second than their leases already allowed, and Java's held connections now make as many. TypeScript sends an empty query after a statement that took 100 ms. A statement that has committed gives an error if its server cannot be checked afterwards.
