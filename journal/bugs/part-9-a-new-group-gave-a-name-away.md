# part-9. A new group could give a name to a second store, and so stop the right one

**How it showed.** By reading, and then in a test. A new group was running but could not yet reach the old one, and a wrong store reached the new one. It was accepted. When the groups met, the name was disputed, and both stores stopped.

**Cause.** An acceptor that knew of no active group made offers. That is so of every member of a group that is joining, until it hears from the others.

**Fix.** Only a group that knows itself to be the oldest active one makes offers.

**Test.** A case of `TestOneNameHasOneStore`, and the planted bug `joining-group-offers`.

**Cost.** None.
