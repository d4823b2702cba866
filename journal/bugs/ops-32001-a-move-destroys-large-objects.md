# ops-32001. A move destroyed the large objects of the rows that it carried

**Fixed.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** A PostgreSQL service kept a document with each booking as a large object, with the trigger `lo_manage`. `keelwright shard add` exited 0, and 12 of 21 committed documents were then in neither database. Without the trigger they stayed at the source, where nothing referred to them.

**Cause.** The digest that compares a copy with its original hashed the object's number, and not the object.

**Fix.** A column of type `oid`, or a domain or array of it, is hashed with the objects that it names. So functions that carry them pass, and others stop the move before it switches. To refuse every such column would have stopped the first kind too.

**Test.** `TestARowMovesOnlyWithItsLargeObjects` failed for all three types before.

**Cost.** None for a booking, or for a table without such a column, whose digest is unchanged. A move reads each object at both ends. A number that is kept in a column of another type, such as `text`, cannot be told from other data.
