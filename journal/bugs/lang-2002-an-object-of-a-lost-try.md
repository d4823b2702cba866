# lang-2002. SQLAlchemy did not save again what a lost try had saved

**Fixed.** The outside search of the libraries found it. After a conflict, a booking committed without its row.

**Cause.** The session saw its own commit succeed, so the object counted as stored in the next try.

**Fix.** The library notes which try has flushed each object. A session refuses it unless that try has committed. Making it new again was rejected, since its values have expired by then.

**Test.** `test_an_object_that_a_lost_try_has_saved_is_not_taken_for_stored`. The program that first showed the bug now stops with an error.

**Cost.** Such a program aborts after a conflict.
