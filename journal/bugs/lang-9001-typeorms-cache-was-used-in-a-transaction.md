# lang-9001. TypeORM's shared cache was read and filled inside a transaction

**Fixed.**

**How it showed.** With a cache of results outside the database, a lazy relation that was loaded inside `manager.transaction` missed the row that the handler had just written, and the transaction committed on that reading.
If the cache was empty, it kept the rows of a transaction that then aborted. A shared query builder that was given the transaction's query runner did the same.

**Cause.** Only the view of the `DataSource` had no cache. Both of these ask the shared one for its cache, and send their statement through the view's runner.

**Fix.** The shared cache is passed over for any runner of a joined view. Lazy relations are refused in a transaction, as the README already said; see [lang-9002](lang-9002-a-lazy-relation-ended-the-process.md).

**Test.** "keeps its cache from a shared builder that is given the transaction's query runner" (`sdk/typescript/tests/typeorm.test.mts`).
