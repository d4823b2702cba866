# lang-5002. The look for orphans ran a table's policies and read its heirs

**Fixed.** The outside search of the clients and connectors found it. The fix of [open-5](open-5-the-replica-role-passes-guards.md) caused it, and it was never released.

**How it showed.** A table that referred to a claim had a policy that reads a tenant's setting, and every abort failed for want of that. A row in a table that inherited from such a table was taken for an orphan.

**Cause.** The look read those tables as any query would. A cascade bypasses policies, and does not reach an heir.

**Fix.** A part that has run none of the application's code no longer reads them, and has the server count what cascades. Any other reads no heir, and no table that has row security.

**Test.** `TestAnAbortIsAppliedIfItWouldCascadeToNoOrphan` (`store/postgres/reserve`).

**Cost.** The abort of a part that has run such code does not spare an orphan under row security.
