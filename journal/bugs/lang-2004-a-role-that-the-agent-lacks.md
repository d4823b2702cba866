# lang-2004. A handler's `SET LOCAL ROLE` made a committed part that its agent could not apply

**Fixed.**

**Found by** the outside search of the libraries.

**How it showed.** The application's pool was a superuser's, and took a tenant's role. The agent was no member of that role, so the committed part stayed held.

**Cause.** A prepared transaction belongs to the role that is current at the vote. The agent checked only the pool's login role.

**Fix.** The vote is no unless the store's user can take the current role, and the error says what to grant. A deferred trigger that changes the role within `PREPARE TRANSACTION` comes after any check.

**Test.** `TestNoPartIsPreparedUnderARoleThatItsStoreCannotTake` (`store/postgres`).

**Cost.** One more expression in the vote.
