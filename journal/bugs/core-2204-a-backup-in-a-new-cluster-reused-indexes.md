# core-2204. A backup that joined a new cluster gave its ledger's indexes out again

**Fixed.** The attempt to break the fix of [core-2102](core-2102-no-leap-after-a-move.md) found it.

**How it showed.** A backup was started in a new cluster, as after a disaster. A consumer that was not moved back got five of fifteen new entries, and its trim deleted the rest.

**Cause.** Only a generation's word made the indexes leap, and a new cluster asks for none.

**Fix.** They leap as the store is marked for its new cluster. To leap earlier, when the setting is read, would let a move that is then refused use up the ranges of the store's own cluster. Two copies that join two clusters cannot know of each other, so each leap ends at one of four billion random places. A position in one copy passes for one in the other with a chance of about one in nine million for each million entries.

**Test.** `TestALedgersConsumerSkipsNothingAfterABackupJoinsANewCluster` (`cmd/keelwright`), and `TestAPositionInOneCopySkipsNothingInAnother`.

**Cost.** After any move the indexes need more than 53 bits.
