# shard-2302. The agent's store claimed to have slots whatever its records were

**Fixed.** The full test run found it, before any release had it.

**How it showed.** `TestProtocol` (`internal/agent/stream`) failed after 30 s with "yard is not connected to acceptor 0". That looked like a lost wake-up on a busy machine, but it failed at every run. The test discards its service's log, which had the reason.

**Cause.** Every start had begun to read the store's slots, to refuse a shard that is served as a whole service. The agent's store passed that call to its records, and panicked if they had no such method. So the service never claimed its name. The real agent's records always have it.

**Fix.** The agent's store has a shard's methods only if its records do. It costs nothing.

**Test.** `TestTheAgentsStoreCanBeAShardOnlyIfItsRecordsCan` (`internal/agent/stream`).
