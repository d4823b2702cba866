# lang-3002. SQLAlchemy dropped a change after a conflict, and the rest committed

**Fixed.** The outside search of the libraries found it, as a hole in the fix of lang-2002. An order was changed before `run`, and its update met a locked row. The next try committed the charge without it.

**Cause.** SQLAlchemy's rollback expires an object's changes. The library noted only the objects of a flush that had succeeded.

**Fix.** It also notes a changed object as that is added to a session, or as its session begins. The next try refuses it.

**Test.** `test_a_change_that_a_lost_try_has_rolled_back_is_not_left_out_of_the_next`.

**Cost.** Such a program aborts after a conflict, until it loads its objects inside the function.
