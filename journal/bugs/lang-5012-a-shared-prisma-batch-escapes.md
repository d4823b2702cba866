# lang-5012. A shared Prisma client's batch can pass the guard in another request's context

**Open.** A reading of the libraries found it.

**How it showed.** A function of `run` used `tx.db`, and then `$transaction([…])` of a shared Prisma client, which the README forbids. That is normally refused. But code outside the transaction made a lookup with the same client earlier in the same tick. Both rows were written, and stayed after the abort.

**Cause.** A Prisma client sends all the batches of a tick from one callback, which has the context of whoever made the first. To the pool, this is the same as if that other code had made the batch itself: the context and the statements are equal.

**The attempt that failed.** `97017d7a` held a transaction's operations back in Prisma 7's hook for tracing, so that each began a turn of the event loop and the pool saw its context. That refused the batch, unless a query extension waited.
But Prisma then read the arguments a turn late, and correct programs committed other rows than they had given ([lang-5101](lang-5101-prismas-arguments-were-read-late.md)). The hook is not given the arguments, so it was undone.

**What else we considered.** The library never sees the client, so it cannot judge `$transaction` itself. An async hook could see Prisma's requests by a private name, but not which client they use, so it would also refuse programs that follow the recipe. To refuse Prisma on the pool itself would break ordinary routes. Any library that batches can do the same, as [the design](../node-boundary.md) says.

**Test.** "a shared Prisma client's batch is refused in the tick of other code's lookup" (`sdk/typescript/tests/frameworks.test.mts`) is marked. Its control is the batch by itself.
