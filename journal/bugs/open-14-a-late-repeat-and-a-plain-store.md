# open-14. A late repeat gets an error from a store that keeps no results

**Open.**

**How it showed.** [A search of keys](../search-of-losses-keys-and-pauses.md#stops) found it.

**Cause.** After the cluster's retention such a store has no record that it applied the part. No fix has been tried.

**Test.** `TestALateRetryIsAnsweredThoughAStoreKeepsNoResults`, which is expected to fail.
