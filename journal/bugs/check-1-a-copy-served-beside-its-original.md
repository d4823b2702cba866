# check-1. A copy of a store that was served beside its original took half of the service's work

**Fixed.** A store that lacks a mark or a commit needs an operator's word; see [the rule for stores](../store-identity.md). The tests are `TestACopyIsNotServedWhileItsOriginalIsAway` and `TestAStoreThatLacksOnlyItsLastCommitNeedsAnOperatorsWord`. What follows describes the state before that.

**How it showed.** In the audit's `copied-store`, a second process served a copy of an embedded store for half a minute. The real store lacked 2,650 commits, 1,303 keys committed twice, and nothing was logged.

**Cause.** [A store's identity](part-1-two-stores-under-one-name.md) is kept with its data, so a copy has the same one, and the acceptors took it for a replica.

**Fix.** Each process writes a mark in its store, and raises it as it works. The acceptors save the marks (`internal/protocol/marks.go`). A newcomer gets work beside another process only once each has read the other's mark. A copy stops with `ErrWrongStore`, and is remembered, so it cannot get in later while the original is down. A process whose place was taken while it was away gets no work until it has shown this again. If it cannot, both stores stop until an operator chooses. A mark is a floor in a series that no transaction can have, so the fix is the same for every store, and asks nothing new of one.

**Tests.** `TestACopyOfAStoreIsNotServedBesideItsOriginal` (`verify/audit`), `TestACopyIsNotServedBesideItsOriginal` (`internal/protocol`), `TestACopyOfAStoreIsServedOnlyOnAnOperatorsWord` (`keelwrighttest`), a case of `TestAKeyCommitsOnceThoughAReplicaHasAnotherDatabase` in both SQL stores, the simulator's seeds with rivals, `verify/model/marks`, and three planted bugs.

**Cost.**
- Three new messages, one of them a record of the log.
- A start takes a write and a sync in the store, and two more round trips with a sync at the acceptors. After a kill it also waits until the old process is suspected. A restored store waits two seconds.
- A store at work makes one more write and sync each second, and the acceptors log that. It keeps one floor for each start, for good.

**Limits.** A copy that is first started while its original is out of reach, and stays so for two seconds, is served. It has the same bytes as a restored backup, and the acceptors see the same silence, so no rule can refuse the one and serve the other. Until the original returns that costs what a restore does. To close it, every restore would have to need an operator's word. A copy that lacks only the last second's work does not wait, and if the original is then restarted, it is the original that is turned away. If such a copy is restarted five times, the acceptors forget that it took the original's place. An original that returns while the copy is down is then served until the copy is back.

**Tried first.** To let one side's reading of the other's mark suffice. The model found that a copy which is made while its original is starting has that one's mark.

To tell the two apart by whether the original stopped cleanly does not help. A backup is most often restored after a crash, and a copy can be started after a clean stop.

Somebody else has checked this argument, and it holds. To ask for an operator's word at each restore was not built: a restored store would keep its locks until somebody came, against T5 and the audit's `restored` scenarios.
Nor would it close the gap wholly, since a copy that has the latest mark looks like a plain restart.
