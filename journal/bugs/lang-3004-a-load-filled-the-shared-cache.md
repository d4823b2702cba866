# lang-3004. Hibernate's shared cache kept an aborted value that it had only read

**Fixed.** The outside search of the libraries found it, as a hole in the fix of lang-2003. A handler charged by SQL and loaded the row for its reply. After the abort, an ordinary charge built on the cached balance.

**Cause.** A mapper was looked for only at a commit, and a load makes none.

**Fix.** It is also looked for as each joined statement is made.

**Test.** `aMapperIsNotToldOfACommitUnlessItsSharedCacheIsSaidToBeOff`.

**Cost.** A walk of up to 48 frames for each statement, which was not timed.
