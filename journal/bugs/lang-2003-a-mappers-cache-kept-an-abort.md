# lang-2003. Hibernate's shared cache kept an aborted transaction's values

**Fixed.** The outside search of the libraries found it. The next commit wrote them to the database.

**Cause.** Hibernate fills the cache as soon as `commit` returns.

**Fix.** A commit that Hibernate, EclipseLink or MyBatis makes is refused, unless the application says that the cache is off. An integrator could read that setting, but only for one version of one mapper.

**Test.** `aMapperIsNotToldOfACommitUnlessItsSharedCacheIsSaidToBeOff`, with a stand-in for Hibernate. The other two mappers have not been run. The program that first showed the bug now stops with an error.

**Cost.** A walk of the stack at each commit, and one argument for each user of a mapper.
