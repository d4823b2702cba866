# shard-2106. The guard fails every write if `keelwright_slot` uses another schema

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** Writes failed with "function slot_of(text) does not exist". No release had this.

**Cause.** The guard's `search_path` had only the store's schema.

**Fix.** It has the store's whole path, and is not added unless the function can be called under that. A move still calls it with only the store's schema, as it does the other three, and stops with the server's error.

**Test.** `TestThePostgresGuardFindsWhatTheStoreFindsOrIsNotAdded` (`verify/e2e/shards`).
