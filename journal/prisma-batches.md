# A shared Prisma client's batches

## The problem

A Prisma client sends all the batches of a tick from one callback, in the context of whoever made the first. So a transaction's `$transaction([…])` on a shared client
reached the pool as other code's work, and its rows stayed after an abort ([lang-5012](bugs/lang-5012-a-shared-prisma-batch-escapes.md)). The library never sees a client. Prisma 7's hook for tracing is its only view.

## The options

| option | result |
| --- | --- |
| Hold each operation back for a turn (`97017d7a`) | Prisma read its arguments late, and correct programs committed other rows ([lang-5101](bugs/lang-5101-prismas-arguments-were-read-late.md)). |
| Refuse `$transaction([…])` in a transaction, with any client | A throwaway trial passed the bug's test. But it also refuses a handler's own client, which the README recommends, and it misses a lookup that is merged with another's. |
| Carry the scope in the tracing context, and compare it when a batch asks for its trace parent | Only read. A batch of one operation asks with no context, so it would escape. |
| Compare the context in which a query is made with that in which it is sent | Chosen. |

The hook's `serialize` span returns the query that Prisma later sends, and both of its loaders read that query's `action` before they do.
So a query that is made in a transaction gets a getter there. If it is read in a context that knows nothing of that transaction, the transaction fails.
A batch of writes is its maker's alone, so the getter also throws, and nothing is sent. A merged lookup is other callers' too, so it goes on.

A tracer that is turned off deletes the hook from the global object. To take it again as each transaction began left the rest of a running one unguarded, and a property that cannot be deleted would make the tracer throw.
So the library's hook is on the global object's prototype, and shows again as soon as the tracer's is gone.

A handler's own client always sends in that handler's context, and nothing is delayed. Outside a transaction a query is not touched.

## Evidence

`sdk/typescript/tests/prisma.test.mts` has five kinds of work: a batch of two, of one, of raw SQL, one behind an extension that waits, and a lookup. Without the getter all five escape beside another's lookup.
With it all are refused, the other lookup succeeds, and all five commit and abort properly on a handler's own client.

The application's tracer is wrapped, whether it is installed before or after the library. In a throwaway trial with `@prisma/instrumentation` 7.10.1 and OpenTelemetry, the same tests passed in both orders, and recorded 312 spans of nine kinds in each.

## What is left

It rests on how Prisma 7.10 reads a query, which is not a documented interface. The tests fail if that changes.
A DataLoader of the application's own has no such hook: see [lost-context](lost-context.md#what-is-left).
