# lang-3108. SQLAlchemy refused a retry that had made its change again

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The fix of lang-3002 refused every object that a lost try had been given.

**Fix.** An object that was never flushed is accepted if each of its changed attributes has been changed again. That costs nothing.

**Test.** `test_a_change_that_a_lost_try_has_rolled_back_is_not_left_out_of_the_next`.
