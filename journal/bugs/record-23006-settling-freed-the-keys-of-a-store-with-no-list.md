# record-23006. A store that keeps no list forgot its lost keys when it was settled

**Fixed.** The recorded runs at `aeb32630` found it.

**How it showed.** After `--settle-all`, `keelwright key` said *not committed*, and the key committed again.

**Cause.** A closed restore with no pages passed for a complete list with no keys.

**Fix.** Such a store holds its keys unless its list was complete and had none. Only `--free-keys` ends that.

**Test.** `TestAStoreThatKeepsNoListHoldsItsKeysUntilTheyAreFreed` (`verify/e2e/restore`).

**Cost.** Its operator must give that flag.
