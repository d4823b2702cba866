# lang-5012. A shared Prisma client's batch could pass the guard in another request's context

**Fixed.** A reading of the libraries found it.

**How it showed.** A function of `run` used `tx.db`, and then `$transaction([…])` of a shared Prisma client, which the README forbids. That is normally refused. But code outside the transaction made a lookup with the same client earlier in the same tick. Both rows were written, and stayed after the abort.

**Cause.** A Prisma client sends all the batches of a tick from one callback, which has the context of whoever made the first. To the pool, this is the same as if that other code had made the batch itself: the context and the statements are equal.

**The attempt that failed.** `97017d7a` held a transaction's operations back in Prisma 7's hook for tracing, so that each began a turn of the event loop and the pool saw its context. That refused the batch, unless a query extension waited.
But Prisma then read the arguments a turn late, and correct programs committed other rows than they had given ([lang-5101](lang-5101-prismas-arguments-were-read-late.md)). The hook is not given the arguments, so it was undone.

**Fix.** The same hook is given each query as it is made. One that a transaction made now refuses to be sent in any other context. That holds even if tracing is turned off in mid-transaction. A handler's own client may still use `$transaction([…])`. [The decision](../prisma-batches.md) has the other options.

**Tests.** `sdk/typescript/tests/prisma.test.mts`, with controls for a batch by itself and for a handler's own client.
