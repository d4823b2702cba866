# sql-3303. In SQLAlchemy, a retry commits without a child that was added before `run`

**Fixed.** The fix of [lang-3108](lang-3108-a-change-that-was-made-again.md) caused it, and the check of that fix found it.

**How it showed.** A program loaded an order and appended a line to it before `run`. Its function added a second line, with `Line(order=order)`. After one lock conflict the transaction committed with only the second. With no conflict it had both, and before that fix the retry was refused.

**Cause.** The rollback drops the first line. `_try_that_lost` compares only the names of the changed attributes, so any change to a collection counts as making the lost one again.

**Fix.** That fix is undone, so lang-3108 is open again.

**Test.** `test_a_child_that_a_lost_try_has_rolled_back_is_not_left_out_of_the_next`.
