# record-1002. A split service commits one step though another was declined

**Fixed.** The search that checks clients' records found it, and so did the outside search of the shards.

**How it showed.** A function credited one customer in a step, debited another in a second, and ignored the decline. Before `shard add` the try aborted. Afterwards the credit committed alone whenever the two keys were in different shards.

**Cause.** The process that ran a call decided from its own count of calls whether a decline ends the try. Each shard had seen only one.

**Fix.** The caller's tally ends the try if a decline meets a receipt from another shard of the same service (`internal/steps/declines.go`). Steps, HTTP, gRPC and the agent all use that tally.
A call that overlaps the decline counts as earlier work. A joined handler passes on the declines that it went on without, so its caller can judge them too.

Ending every try that has both a decline and work at the service was simpler. It was rejected because a service without shards lets a try call it again after a sole decline.

**Test.** `TestADeclineEndsTheSameTriesBeforeAndAfterASplit` (`verify/e2e/shards`), `TestADeclineAtOneShardEndsATryWithWorkAtAnother` (`internal/steps`), and the planted bug `decline-at-another-shard`.

**Cost.** A joined call's reply may end in some names, which earlier releases ignore. The check is in the callers, so it holds once they and their agents are upgraded.
