# join-101. A paused relay could stop the outbox

**How it showed.** A tester of the Go client found it, on real processes. In 2 of 11 pauses of the working relay on PostgreSQL, and 1 of 21 on MariaDB, the other sent the same 256 events until the pause ended.

**Cause.** A relay deleted what it had sent in a transaction. If it stopped before the commit, it kept those rows, and the other's delete waited for them.

**Fix.** The delete commits by itself (`forget`, in `outbox/relay.go`).

**Test.** The case `frozen` of `TestOutbox` (`verify/e2e/outbox`).

**Cost.** It runs at the connection's own isolation level. In MariaDB, if two relays overlap, it may lock a gap for the length of that one statement.

**Attacked** by a tester, who paused the working relay 85 times on both databases, also with undecided events and a serializable default. The other took over every time.
