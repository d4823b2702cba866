# sql-4103. A move took an heir for its parent if the two had one name

**Fixed.** It remained of [ops-4001](ops-4001-a-move-dropped-an-heirs-columns.md), and the attack on that fix found it.

**How it showed.** `archive.book` inherited from `public.book`. `shard add` succeeded, and made 97 of 200 archived rows live.

**Cause.** The digest had a table's name without its schema.

**Fix.** It has an heir's schema too, unless that is the store's own.

**Test.** `TestAnHeirWithItsParentsNameIsNotTakenForIt` (`verify/e2e/shards`).
