# shard-6002. A SQL shard answered a plain call for another shard's rows with nothing

**A limit, and otherwise refused.** Verdict of a second reading (model-labelled): confirmed for a handler's own read, since the rows are absent and a statement need not name their key.
Its test is `TestAShardsDatabaseAnswersNoRequestThatHasNoKey` (`verify/e2e/shards`), of what is detected.

Only a line in the guide had guarded it.

**How it showed.** After a split, a caller went on reading a customer by an ordinary HTTP request. That reached the first shard, which answered that there was no such customer.

**Cause.** A call outside a transaction was refused if it had a key. Without one it was served.

**Fix.** A shard's pool refuses every statement of a request that has no ticket, in Go and in each library, to which the agent says that it is a shard. Code that means this shard's own rows, or a local table, says so with `Outside`. The embedded store already refused another shard's key.

**What we considered.** To refuse the request itself would stop health checks and metrics. To refuse it only in a handler that may join would miss the routes that only read, which are the ones that matter.

**The limit.** A handler that has a key can still read another slot's rows, since no trigger sees a read.

**Without an agent.** The TypeScript and Python libraries can start without theirs, and at first refused only from its first answer on. Until that answer they now ask the database whether it has the guard's function, which every shard has before a slot moves.
To refuse every request until then would stop a service without shards that starts in an outage. A file from the agent would be missing on a new machine.
The question needs no privilege, and covers every schema, since a pool's search path need not show its tables. So a service that shares its database with a shard is refused too, until its own agent has answered.

**Tests.** `TestAShardsDatabaseAnswersNoRequestThatHasNoKey` (`verify/e2e/shards`) and `TestEveryLanguageCanBeAShardAndCallOne` (`verify/e2e/languages`).

**Cost.** No statement or message once the agent has answered. Before that, one query for each checkout, or in Python each local transaction.
