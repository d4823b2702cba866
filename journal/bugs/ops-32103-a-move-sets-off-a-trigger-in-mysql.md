# ops-32103. In MariaDB and MySQL, a move sets off the triggers for new and deleted rows

**Open.** It was found by looking for [ops-32003](ops-32003-a-move-set-off-a-trigger.md) in the other stores.

**How it shows.** A trigger that gives a seat back when a deposit is deleted does so for one that moves: 11 of 10 seats are then free.

**Cause.** The same. PostgreSQL's fix does not carry over as it is, since `Handler_write` also counts a query's temporary tables, and a trigger has no setting by which to know a move. No fix has been tried.

**Test.** `TestAMoveInMariaDBSetsOffNoTriggerThatChangesARowWhichStays` is marked.
