# lang-5012. A shared Prisma client's batch can pass the guard in another request's context

**Partly open.** What remains is a shared client with a query extension that waits before it passes the operation on. A reading of the libraries found it.

**How it showed.** A function of `run` used `tx.db`, and then `$transaction([…])` of a shared Prisma client, which the README forbids. That is normally refused. But code outside the transaction made a lookup with the same client earlier in the same tick. Both rows were written, and stayed after the abort.

**Cause.** A Prisma client sends all the batches of a tick from one callback, which has the context of whoever made the first. To the pool, this is the same as if that other code had made the batch itself: the context and the statements are equal.

**Fix.** A transaction's operations of Prisma start in a turn of the event loop of their own. So they are the first of their tick, the batch is sent in their context, and the pool refuses it.
They are held back in Prisma 7's global hook for tracing (`sdk/typescript/src/prisma.ts`), which passes everything on to the application's own tracing. The hook refuses nothing, so it need not know which client an operation uses.

**Cost.** One turn of the event loop for each operation of Prisma in a transaction. It was not measured. Operations that are made together share the turn, and are still merged.

**What we considered.**

- To judge the context in which `$transaction` is called. The library never sees the client, and its class is made in the application's generated code.
- To refuse in an async hook, or in the hook for tracing. Neither says which client a request uses, so that would also refuse programs that follow the recipe.
- To refuse Prisma on the pool itself. That would break ordinary routes.

**Why the rest stays.** Extensions run after the hook. One that waits for something which other code also waits for puts the batch back into that code's tick. The only later hook is synchronous, and cannot hold an operation back.
The fix also does nothing in another major version of Prisma, or once the application has deleted the hook. Any other library that batches can do the same, as [the design](../node-boundary.md) says.

**Tests.** "a shared Prisma client's batch is refused in the tick of other code's lookup" (`sdk/typescript/tests/frameworks.test.mts`) and its cases with one write and with tracing fail without the fix. The case "after an extension has waited" is marked. The control is the batch by itself.
Three tests beside them show that a handler's own client keeps its batches whole, merges its lookups, and still aborts the try if an operation is forgotten.
