# conn-31004. With the reservation store, a key's events were published out of order

**Fixed among reservations, and open beside ordinary transactions.** It was found by the search of clients and connectors at `aeb32630`.

**How it showed.** A service added its events with `Outbox.Statement`, as the `Confirm` of a `Custom`. No guide had that recipe, and none warned against it. Each key's caller added an event only once the last had committed.
With no fault, on a very busy machine, 2 of 1,473 were published after a later one. With replicas being killed, 19 of 1,983 and 11 of 1,376 were. With `store/postgres`, none of 6,646 was.

**Cause.** The outbox's order rests on an event taking its number and its mark before the commit is told. A reservation takes both as it is confirmed, and two parts may be confirmed in either order.

**Fix.** A part that adds an event with a key also locks that topic and key, as `Hold.Lock` does, until it has been confirmed. The store knows an event by the outbox's own statement in a `Confirm`, or by `Rows` of `keelwright_outbox`. `Open` refuses a `Confirm` that inserts there in any other way, since it could not tell the key.

**What we considered.** To take the number while reserving would let such parts be held together. But the relay would then have to find undecided events among the held parts, which only the store can read. The lock needs no new format.

**Still open.** An event that an ordinary transaction adds takes no such lock, so it can overtake that of a reservation which has committed and is not yet applied. Commit the reservation with `ReadYourWrites`. The store also cannot see an insert within a function or a trigger, which needs a `Hold.Lock` of its own.

**Tests.** `TestAKeysEventsAreInsertedInTheOrderOfTheirCommits`, and for what is open `TestAnOrdinaryEventIsPublishedAfterAReservedOne` (`store/postgres/reserve`).

**Cost.** One lock for each event that has a key. Parts with events of the same topic and key are now held one at a time, and the later gets a conflict, which its client retries. Other parts pay nothing.
