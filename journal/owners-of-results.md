# Who may have a result

## The problem

A key's record was its client's alone, but any client that may address a service could fetch a result by its transaction's id. Ids cannot be guessed, but they are logged and traced. A reading of the code found three routes:

1. A fetch, as by `Await`.
2. A query that only waits. Once the part's receipt had expired, its result stood in for that, and the value was left in the reply.
3. A vote. Whoever has a copy of a transaction can submit it through another acceptor while it is being prepared, and is sent the same vote's result. On the direct path the service need not even have heard of that second client.

## Where the name is kept

During a rolling upgrade, replicas of `3970b333` read and write the same table. These options were argued, and only the last was built.

| option | why not, or its cost |
| --- | --- |
| Put the name before the value | An earlier replica would return it as part of the result. |
| Put both under a new key | It costs nothing, but an earlier replica would say that a new result has expired. |
| A column | It changes `Work.Claim` for every store, and the format of four. |
| A second claim | Chosen. It works in any store as it is. It costs one row, and in PostgreSQL and MySQL two statements, for each part of `Exec` whose result is not empty. `Commit` and `Run` pay nothing. |

When `3970b333` no longer needs to run beside this code, the new key is the better design.

## Results with no name

Nothing in the store says whose a result of `3970b333` is. To refuse it would take results from their own clients in the middle of an upgrade, and a repeat of a key would end as *unknown* for a day.
So it keeps the access that it was saved with: any client that may address the service, and knows the id. That ends by itself, one retention of keys after the last earlier replica has stopped.

So a name must never expire before its result. The stores drop claims in batches, and could have parted the two. They now keep a name for ten minutes longer (`api.RetentionOf`).
Its key also directly follows the result's, for a store of the user's own that sweeps in order.

## Votes

The service could forget a vote's result once a second client asked, but that misses the direct path. So a vote that has a result names its client, and the acceptor passes the result on only to that name.
Any other client must fetch it, where the rule above applies. That adds the name and two bytes to such a vote, and nothing to any other. An acceptor or a service of `3970b333` leaves this route open while it runs.
