# One boundary for a Go handler

## The problem

The HTTP middleware put all of a server's code in the transaction, and then had to find out whether the handler had finished.
Go tells nobody of a panic that middleware recovers from, so it read its callers' stacks for Gin, Echo, `http.TimeoutHandler` and `runtime.gopanic`.
Each round of testing found one more arrangement that it missed (join-44, 55, 65, 75, 86, 91), and join-57 stayed open: a recovery that says nothing committed half of a handler.
Separately, a statement with no context committed at once, as GORM's do without `WithContext` (join-200). Both pass a first test.

## The options

| option | what happened |
| --- | --- |
| Read stacks, with `Guard` where that fails (28b0bb78) | 170 lines, a stack walk for each statement, and join-57 open. |
| `kwhttp.Route(next http.Handler)`, a prototype | It closed join-57. But it has the shape of middleware, so its natural place is around the whole router, where a recovery is inside it again. |
| `kwhttp.Handle(func(ctx, w, r) error)` | Considered, and not built. Gin and Echo write to their own context and not to `w`, so each would need an adapter, and it must invent a reply for an error. |
| **`kwhttp.Join(r, func(ctx) error) error`, called in the handler** | Chosen (a6e86169). It is the same line under every router, and the application keeps its own mapping of errors to statuses. |

`Install` stays, and still admits the ticket first. A call for another replica has to be turned away before anything reads its body, the ticket is bound to the path as it arrived,
and the reply has to be held for the receipts. Staying also makes an old program fail loudly with nothing written: its request's context is now refused.

## Which contexts may commit by themselves

- **Any that is not in a transaction** was the old rule, and is join-200.
- **Any with `http.ServerContextKey`** would have saved the desk of the example a line. But a service that had forgotten `Install` would then write outside, so the mark must be ours.
- **Reads in middleware** could have run outside, in a read-only transaction, as those of a store's own handler do. We refuse them. The same context is at hand inside `Join`,
  where a read with it would miss the transaction's earlier writes, and a value that is read outside and written inside is a lost update.
- A refusal also fails the call, because a handler that ignores the error would otherwise commit the rest.
- The clients of `kwhttp` and `kwgrpc` follow the same rule as the database. `client.Get(url)` inside `Run` is as easy a mistake as `db.Exec`.
- While a request is in the middle of `Run`, its own context is refused. `r.Context()` is in scope in the closure, and looks right.

What is left is a database or a client that Keelwright never sees. The rule that a successful handler must have used its transaction catches that, unless the handler uses both kinds.

## A gRPC handler's error

gRPC has one way to say both "not found" and "I failed halfway". We had kept the work for most codes.
Treating the error as a decline, which discards the work and lets the caller go on, was our first thought. It would silently drop a write that a program of 28b0bb78 expects to keep.
So the try aborts, with an error that names `kwgrpc.Answer`. A handler that has not used the transaction has nothing to keep, and needs no mark.

## What it cost

The example's desk changes by eleven lines, where it was ten, and its vessel by eight, where it was seven. The limit in its test went from ten to eleven.
A transaction for each request that middleware opens can no longer join. No statement, round trip or flush was added, and the stack walks are gone.

Three tests changed their verdict. Middleware's writes and an interceptor's used to join, and are now refused; both tests still demand that an abort leaves nothing.
A gRPC interceptor that panics after the handler, under a recovery that answers `NotFound`, used to need `UnaryGuard`. It can hold no half of the work now, so the call counts as that answer.

## Other defaults that only a warning guarded

| default | what we did |
| --- | --- |
| Any client could read the id and the results under a key, by guessing an order number. | The key's first claim now holds the client's name, and another gets `ErrUnknown`. Scoping keys by client was rejected, since a renamed credential would book twice. `ErrInvalid` was rejected, since it says that the key is free. `WithSharedKeys` is the explicit choice. |
| A client can fetch the results of any id that it knows. | Left. An id has a random nonce, and handing one over is how `BeginWithResults` is meant to be used. It must also be allowed to address the service. |
| Keys expire with the retention, after an hour. | Left for now. Any bounded store forgets, and the promise says when. A retention of their own is a feature, with a cost on disk. |
| A used ticket can show its reply again at another replica, for 30 s. | Left. It takes a stolen header, and the application's own authentication still applies. Refusing it needs a write that all replicas share, for every call. |
| A handler that answers 4xx keeps its writes. | Only if its function has returned nil, which is now a choice. |
