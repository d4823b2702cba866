# record-2004. One service finished another's reservations with its own SQL and settings

**Fixed.**

**Found by** the outside search that checks a record of clients' requests.

**How it showed.** Two programs shared a schema, and one was killed while it held parts. The other ran its own `Confirm` for them, and credited itself. Under row security it could not see the rows that aborted parts had taken from, and gave nothing back.

**Cause.** A participant finishes every part that its store lists. That is harmless where the database holds the changes. This store runs the finisher's statements, in the finisher's session.

**Fix.** The participant tells the store which services it has, in the context, so that no wrapper of the store can hide it. The store refuses the outcome of any other service's part, as it does one whose declaration it lacks. To stop adopting such parts was rejected: the other stores gain by it, and the part of a service that never returns would wait with nothing in any log.
An abort also fails if row security hides its row, which covers replicas of one service whose settings differ.

**Tests.** `TestOnlyItsOwnServiceFinishesAPart` and `TestAnAbortDoesNotTakeAHiddenRowForGone` (`store/postgres/reserve`).

**Cost.** A service's reservations stay held while all of its replicas are down, though a neighbour is up. The neighbour logs that.
