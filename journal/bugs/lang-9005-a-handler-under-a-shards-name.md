# lang-9005. A library could serve under a shard's name, and every payload then failed

**Fixed.**

**How it showed.** A TypeScript service gave `serve` the name in its profile, `billing.shard-1`. That succeeded, and the replica was ready. Every step there then aborted with "this[#handlers].get(...) is not a function".

**Cause.** The agent took a shard's own name as well as its service's, but sends payloads only under the second.

**Fix.** It refuses a shard's name, and says which to use.

**Test.** The malformed requests in `internal/agent/stream/stream_test.go`.
