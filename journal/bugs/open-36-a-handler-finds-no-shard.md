# open-36. A handler's joined call finds no other shard while the first is down

**Open.** It was known from the design.

**How it showed.** A new process sends every such call to the first shard.

**Cause.** A handler has no client with which to ask for the shards' tables, so it learns only from redirects.

**What is left.** It could try the next shard's host after a failure. That has not been tried.

**Test.** `TestAHandlersJoinedCallsFindTheOwnerWhileTheFirstShardIsDown` (`verify/e2e/shards`).
