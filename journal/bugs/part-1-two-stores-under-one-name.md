# part-1. Two stores that served one name applied a part twice, confirmed it falsely, and changed a told outcome

**How it showed.** Two processes had one service's profile and different data. One key committed twice, `ReadYourWrites` confirmed parts that neither had applied, and lookups said *aborted* of told commits.

**Cause.** An acceptor took every session with the name for a replica, so any one's veto or answer spoke for all.

**Fix.** `Store` has a new method, `Identity`, and the acceptors save which store has each name (`internal/protocol/binding.go`). An acceptor offers a name to the first store that claims it. A participant does no work until a majority has named its store, and then confirms that. What is confirmed replaces any offer, and spreads to every acceptor. So the wrong store cannot win while the right one is stopped, or through a restart or an empty disk. It stops with `ErrWrongStore`. An operator replaces a store by raising `KEELWRIGHT_STORE_GENERATION`. The identity is read again every five seconds, in case the data is exchanged under a running process.

**Tests.** `keelwrighttest/one_store_test.go` has the cases that showed it, and the replacement. `TestAKeyCommitsOnceThoughAReplicaHasAnotherDatabase` is in both SQL stores. `TestOneNameHasOneStore` (`internal/protocol`) runs real acceptors and participants in 3,000 random schedules, and catches four planted bugs. The conformance suite checks each store's identity. `TestSeedsWithRivalStores` runs it in the simulator, which found [part-8](part-8-a-first-claim-was-never-answered.md). The model does not cover it.

**Cost.**
- Three new messages, one of them a record of the log. A store of your own needs the method, and a service behind the agent needs `/identity`. The SQL stores keep it in `keelwright_floor`, with no change of schema.
- A service takes one more round trip to start. Its first start also takes a sync, and needs a majority of the oldest active group.
- A store that has really been lost needs an operator before an empty one can serve.
- A stolen service credential can take the name, and so stop the real store until [it is revoked](core-18-a-taken-name-outlasts-the-revocation.md).

**Limits.** A copy of a store has its identity; see [check-1](check-1-a-copy-served-beside-its-original.md). And suppose that one acceptor has been away ever since a service first started, a second's disk [silently goes back](guard-3103-an-emptied-disk-gave-a-name-away.md) to before then, and both the third and the real store are down. Then the two in reach look exactly as they would for a new service, and give the name to whoever asks. When the others are back both stores stop, until an operator chooses.

**A follow-up.** At first, `status` showed a new service as connected before its store had been accepted, so a script that waited for that could go on too soon. It now waits for the confirmed claim.

**Tried first.** Comparing only the stores that are connected at one time. After an acceptor's restart the wrong one could come first, and stop the right one.
