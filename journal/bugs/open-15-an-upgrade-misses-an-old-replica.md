# open-15. `upgrade-store` cannot tell that an old replica still runs

**Open.**

**How it showed.** By reading; see [upgrades](../upgrades.md).

**Cause.** A replica that holds no part leaves no sign in the tables. A key that it commits afterwards stays taken, but its record cannot be read. No fix has been tried.

**Test.** It has none yet.
