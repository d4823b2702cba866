# ops-32008. After a change of stores, a move leaves an undeclared table's rows behind

**Fixed.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** A service went from reservations, which cannot be sharded, to `store/postgres`, by the guide's "Changing stores". So its new store was in a new schema, and its own tables stayed in `public` beside the former store's, which the guide does not say to drop. It was then split, and nobody had declared its table `invoices`. `keelwright shard add` exited 0. Twelve of its customers' bookings went to the new shard, and all their invoices stayed at the first, where no call reaches them. Once the former store's `keelwright_claim` was dropped, the command refused and named the table.

**Cause.** `findUndeclared` (`store/postgres/shard_tables.go`) passes over every other schema that has a table called `keelwright_claim`, taking it for a neighbour's. So the fix of shard-6001 is off for the very schema that has the application's tables, although that is in the store's `search_path` and has its sharded tables.

**Fix.** A schema that has another store is passed over only if it is not on the store's `search_path`, and has none of its sharded tables. The guide's change of stores leaves the former schema on that path.

**What we considered.** To pass over no schema is simpler, but then each service that shares a database with a neighbour would have to list that neighbour. A former store's schema that the service reaches only by qualified names, and that has no sharded table, still looks like a neighbour's.

**Test.** `TestNoSlotMovesUntilEveryTableIsDeclared` (`verify/e2e/shards`) has both signs. Its control is the other shard's schema.

**Cost.** One more query at each of the two checks of a move, and nothing for a booking.
