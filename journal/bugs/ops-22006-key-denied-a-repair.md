# ops-22006. `keelwright key` said "not committed" of a repair that had committed

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** A repeat under the same key was `Repeated`.

**Cause.** The command read a key's two ordinary claims, and a repair has neither.

**Fix.** It reads a repair's as a client does, at every shard.

**Test.** `TestARestoredStoreIsRepairedToWholeBooks` (`verify/e2e/restore`).

**Cost.** None.
