# fix-33202. Between two schemas of one database, a move still destroyed large objects

**Fixed.** It was found by the attack on [ops-32001](ops-32001-a-move-destroys-large-objects.md)'s fix, which had missed it.

**How it showed.** With `lo_manage`, all 12 bookings that moved lost their documents.

**Cause.** Large objects belong to the database, so the target's digest read the source's object, and matched. The source's trigger then unlinked it, in a table that the count of writes left out.

**Fix.** That count includes `pg_largeobject_metadata`.

**Test.** `TestAMoveSetsOffNoTriggerThatUnlinksALargeObject`.

**Cost.** `lo_manage` needs a condition on `keelwright.moving`. Between two databases, the function that deletes slots must then unlink the objects itself.
