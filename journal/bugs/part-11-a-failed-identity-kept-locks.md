# part-11. A store whose identity could not be read again kept a dead replica's locks

**How it showed.** By reading, and then in a test. The reservation store opens a connection to read its identity, which fails if the database has no more to give, although the store's own connections still work.

**Cause.** [The identity is read again](part-1-two-stores-under-one-name.md) in the review that finds orphaned parts, and an error ended that review. The participant went on preparing all the same.

**Fix.** After the first reading, an error is logged and the review goes on.

**Test.** `TestADeadReplicasPartIsReleasedThoughTheIdentityCannotBeReadAgain` (`keelwrighttest`).

**Cost.** None.
