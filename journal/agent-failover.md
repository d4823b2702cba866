# A service behind the agent, and its standby

The steps that this entry describes were removed once [the agent could keep the records itself](agent-libraries.md).

**Problem.** After [the SQL stores](sql-failover.md) were made safe in a failover, `docs/reference/agent.md` still said only to keep
`synchronous_commit` on. We ran its statements on a real PostgreSQL primary, cut off the standby, and cancelled each wait for it. All 21
requests of the test succeeded, and none should have. After a failover, a part that had been voted for was `lost`, and a part that `/held`
had left out was held again.

There were two causes. `COMMIT` reports success, with a warning, when its wait is cancelled. And `/held` only read, so it never waited.

The first guess was that a repeated `/prepare` or `/recover` would also answer from what it had merely read, as the Go store did. It does
not. The statement that locks the record writes a new version of the row even when nothing changes, so those calls always waited.

## Options

None was timed.

- **Have the agent follow each call with one that writes.** It doubles the calls, and the second may reach a new primary, whose success
  says nothing of what the old one showed.
- **Compare `pg_stat_replication` with the log's position after `COMMIT`.** It needs no warning from the driver. But it takes a further
  privilege and a round trip, and the service would have to work out the server's rule for several standbys.
- **Fail the call if `COMMIT` brings any warning, and make `/held` write.** Chosen. It adds no round trip to a prepare or a commit. The Go
  store looks for the one warning by its source, but not every driver shows that, and a call that fails is safe.

The write in `/held` is unconditional, unlike the Go store's. That costs a sync twice a second, and makes `/held` fail on a standby, where
the list could be out of date. Each call also sets `synchronous_commit` and `client_min_messages`, so that a role's settings can neither
skip the wait nor hide the warning.

**Limit.** `keelwright conform` cannot cut off a service's standby, so it passes a service that ignores the warning.

**Commits.** The choice is in `ce8d3a6`. The other options were only argued.
