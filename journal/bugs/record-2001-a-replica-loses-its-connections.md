# record-2001. A MariaDB or MySQL replica that was cut off past the retention lost its connections for good

**Fixed.** An outside check of clients' records found it. After the cut, the replica failed all its work with "no connection is free".

**Cause.** A held part kept its place in the pool until `Commit` or `Abort`. If another replica had finished the part and its outcome had expired, neither was called.

**Fix.** `Held` gives up the connection of each part that was attached before the listing and is not in it. It costs a copy of a small map for each review.

**Test.** `TestAPartThatAnotherReplicaFinishedGivesBackItsConnection`.
