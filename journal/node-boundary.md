# A handler's boundary in Node

## The problem

The library guessed two things. It found a statement's transaction through `AsyncLocalStorage`, and a handler's end by patching Express's layers, holding back the response and reading stacks for Fastify and Koa.

| bug | trial at `28b0bb78` | result |
| --- | --- | --- |
| lang-200 | Prisma, with 16 clients that each read a count and write it back twice | 497 of 981 commits stored 1 instead of 2. Prisma merges the lookups of one tick, and they ran in the first caller's transaction. |
| lang-201 | Knex on its own connection, with a third of the bookings declined | 356 rows for 222 commits |
| join-79 | a framework that drops its handler's promise | The first half of the handler committed. |

None of them gave an error, and each passed a test with one caller.

## Whose statement it is

- **The ambient context, with a case for each library that batches.** Any DataLoader does the same, so there is no end to the list.
- **A handle.** Chosen. `tx.db` extends `pg.Pool`, because Drizzle and Prisma ask for that class, and Knex takes a pool as `connectionPool`. A builder is made from it in each handler, so its batches hold one transaction's lookups.
  That costs a Prisma client for each request: the load test's 230 calls took 2.7 s with Prisma and 1.8 s with `pg`, in one run on a shared machine.

The context is kept only to refuse. It refuses the pool itself inside a transaction, so an old program fails at its first query. It refuses a handle in another request's context, since a handle in a shared variable works until two requests overlap.
Code with no context at all is [refused by the pool too](lost-context.md).
A queue that runs one request's job in another's context is refused too, though its handle is right. That is loud, and `outside` around the queue mends it.

## Knex on its own connection

The agent fails a handler that succeeds without having used its transaction, unless it says `mayDoNothing`. That alone closed the trial above, and was not enough. The first call's row had been committed by then.
And a handler that also made one call through its handle would pass, and commit half for ever after.

So importing `keelwright/pg` wraps `pg.Client.prototype.query`, which every pool and builder on `pg` goes through. The wrapper only refuses code that is inside a transaction. It is one public method of a driver, and routes nothing.
The price is that a read of another database needs `outside`. Other drivers, and a second copy of `pg`, are caught only by the agent's rule. The global `fetch` cannot be refused, since a call of a third party looks the same.

## Where a handler ends

- **Wait for what `next` returns,** as before. [join-79](bugs/join-79-a-handler-whose-promise-is-hidden.md) shows why no version of that is complete.
- **Wrap a handler of the framework's own shape,** `(request, response)`. The response must then be held back by patching its methods, and a handler can still respond and go on. It also fits as middleware, where it would end too soon.
- **Wrap a function that returns a `Response`.** Chosen. Its promise is the boundary, the receipts are added to a value, and it has no `next`. Fastify sends such a value itself, and for Express and `node:http` the library writes it out.
  A handler that reaches the raw response anyway sends no receipts, so its caller aborts. The body is read inside the boundary, since a stream's code may still write.

Every joined route must be rewritten to return its response. In return 420 lines of patches went, and Fastify joins.

What a handler throws goes to the framework's own handler of errors, with receipts that carry the failure. So an error that is answered with 404 now aborts the try, where it used to keep the handler's writes.
A handler that means "not found" returns that status. `Decline` is answered with 409, and discards only that service's work.
