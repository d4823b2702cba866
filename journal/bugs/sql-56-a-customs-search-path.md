# sql-56. A `Custom` was reserved in one table and confirmed in another

**How it showed.** Two replicas had the store's schema first in their `search_path`, and different ones after it. One reserved a charge, and the other took the money from an account of the same name in its own schema.

**Cause.** The settings that [sql-38](sql-38-other-spellings-of-a-date.md) saves with a part left out the `search_path`.

**Fix.** It is saved too. An outcome searches those schemas first and then its replica's, so a table that has moved is still found.

**Test.** `TestACustomIsFinishedInTheTablesThatItWasReservedIn` (`store/postgres/reserve`).

**Cost.** The schemas' names, in each part that saves its settings.
