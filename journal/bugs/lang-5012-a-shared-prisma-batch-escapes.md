# lang-5012. A shared Prisma client's batch can pass the guard in another request's context

**Open.** A reading of the libraries found it.

**How it showed.** A function of `run` used `tx.db`, and then `$transaction([…])` of a shared Prisma client, which the README forbids. That is normally refused. But code outside the transaction made a lookup with the same client earlier in the same tick. Both rows were written, and stayed after the abort.

**Cause.** A Prisma client sends all the batches of a tick from one callback, which has the context of whoever made the first. To the pool, this is the same as if that other code had made the batch itself: the context and the statements are equal.

**What we considered.** No fix was tried, for lack of time. An async hook could see Prisma's requests by a private name, but not which client they use, so it would also refuse programs that follow the recipe. To refuse Prisma on the pool itself would break ordinary routes. Any library that batches can do the same, as [the design](../node-boundary.md) says.

**Test.** "a shared Prisma client's batch is refused in the tick of other code's lookup" (`sdk/typescript/tests/frameworks.test.mts`) is marked. Its control is the batch by itself.
