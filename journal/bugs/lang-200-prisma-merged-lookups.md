# lang-200. Prisma merged two transactions' lookups into one of them

**Fixed** by [an explicit handle](../node-boundary.md).

**How it showed.** Sixteen clients each made two joined calls, which read a count and wrote it back with one more. 497 of 981 commits stored 1 instead of 2, with no error.

**Cause.** Prisma merges the lookups of one tick into one query. The pool found its transaction in the ambient context, which was the first caller's.

**Fix.** A statement joins only through `tx.db`. A client that is shared, and so uses the pool itself, is refused at its first query.

**Tests.** `sdk/typescript/tests/frameworks.test.mts` has both the load and the refusal, under Express and Fastify.
