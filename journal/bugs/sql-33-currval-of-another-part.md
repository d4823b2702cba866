# sql-33. `currval` in a `Custom` gave another part's value

**How it showed.** Two orders committed in one batch, and both their lines got the second order's id.

**Cause.** Each change is made for all the parts of a batch before the next.

**Fix.** In a batch of several parts, the session forgets its sequences before each custom statement. `currval` then fails, even inside a function, and the parts are run again one by one, as after any error.

**Tests.** `TestCurrvalGivesAPartItsOwnValue` (`store/postgres/reserve`).

**Cost.** Parts that use `currval` run one by one. In a store with a `Custom`, the values that a sequence has cached are skipped.
