# small-38004. A repair gives new ids to events that a reservation or a MySQL handler's prepared statement adds

**Open.** It is what remains of [user-25002](user-25002-a-repair-published-its-events-under-new-ids.md), by reading.

**How it shows.** After a restore and a repair, a consumer that drops repeats by their ids sees such an event twice.

**Cause.** A store gives an event its id as it runs the outbox's statement. The reservation store only saves a `Custom`'s arguments, and a MySQL handler's `Tx.PrepareContext` gives a statement whose arguments the store never sees. Those events keep their random ids, as do any that a release before the fix added. An event also gets a new id if its payload differs in the repair, or if only one of the two runs has undone an equal event.

**A fix** would look at the arguments in `Hold.Run`, and in the MySQL driver's connection. It was not tried.

**Test.** None yet.
