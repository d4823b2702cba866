# user-25008. A listed lost part was reported as `ErrExpired`

**Fixed.** The search as a user of `aeb32630` found it.

**How it showed.** Half a minute after its commit, a repeat was told that nobody could tell what had become of the part.

**Cause.** Below the store's floor a missing receipt was called stale, with no look at the list.

**Fix.** `Await` reads the list. A part that is listed and not settled is lost.

**Test.** `TestNoKeyIsFreeUntilTheListHasEveryLostOne` (`verify/e2e/restore`).

**Cost.** A wait for a part that the store lacks takes one more read.
