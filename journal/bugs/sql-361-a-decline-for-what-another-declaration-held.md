# sql-361. In the reservation store, a part was declined for what another declaration only held

**How it showed.** Found from a lead of the tester of the Go client. With two `Unique`s for one table, as during an upgrade, a key that was held by one was "taken" for the other. So the client did not try again, though the holder might abort.
Two `Counter`s for one column with different keys said "sold out" in the same way. Nothing was applied wrongly.

**Cause.** To tell a conflict from a decline, the store looked only at what was held by the same declaration.

**Fix.** It also looks at the rows that the others hold (`rival rows`, in `store/postgres/reserve/effects.sql`). A replica that lacks a held part's `Unique` gives a conflict for any key of that table which is in use.
One that lacks a held part's `Counter` cannot tell which row that took from, and goes by the column alone. The guide has both declared before either is used.

**Test.** `TestWhatAnotherDeclarationHoldsIsAConflict` (`store/postgres/reserve`).

**Cost.** A refusal looks up each row that such a declaration holds.

**Attacked** by a tester. Rival counters and uniques gave conflicts, and the stock stayed exact through 4,500 transactions and eight kills.
