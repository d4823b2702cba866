# ops-2006. A replica went on for the old cluster after its store had moved

**Fixed.**

**How it showed.** The second search of the operator's tools froze one replica during a move.

**Cause.** The store's cluster was read only at the start.

**Fix.** It is read with each mark, so such a replica stops within a second of work. It can still commit in that second. To prevent that would need a fence in every store.

**Test.** `TestAStoreThatHasMovedRefusesTheClusterThatItLeft`.

**Cost.** A read with each mark.
