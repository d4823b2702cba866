# lang-3108. SQLAlchemy refused a retry that had made its change again

**Open.** The check of the fixes of joined work found it.

**Cause.** The fix of lang-3002 refused every object that a lost try had been given.

**A fix that we undid,** since it caused [sql-3303](sql-3303-a-retry-leaves-out-a-child.md), which is worse. An object that was never flushed is accepted if each of its changed attributes has been changed again. That costs nothing.

**Test.** `test_a_change_that_each_try_makes_again_commits`, which is marked.
