# case-7006. In TypeScript, `outside` did not cover a query builder's query

**Fixed.** `3970b333` has the same `outside`, but only [lang-6001](lang-6001-unwrapped-code-wrote-for-a-joined-call.md) made middleware need it.

**How it showed.** Middleware took the upgrade step, as `await outside(() => prisma.session.findUnique(…))`. Every joined call then failed, with an error that said to use `outside`. Knex and Drizzle did the same. The controls, `pool.query` and an `async` function, worked.

**Cause.** Those queries are not promises. They begin when they are awaited, which is after `outside` has returned.

**Fix.** Such a value that `outside` returns begins outside, whenever it is awaited. Its callbacks run where they were added, as a promise's do, so a write in one is still refused.
To await it at once would have been simpler, but would run a builder that its caller has not finished.

**Tests.** "a lazy query that outside returns is outside" and "what follows such a query is not outside", in `prisma.test.mts`.
