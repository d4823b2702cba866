# sql-49. A row rested on another part's, by a reference that its arguments did not show

**How it showed.** The foreign key's column was set by a default or a trigger. Or the key was newer than `Open`, and ignored case or led to a `Rows` table. When the other part aborted, one of the two could never finish. With `ON DELETE CASCADE` a claimed row would be lost.

**Cause.** References were worked out from the arguments, and for a newer key compared as JSON.

**Fix.** Wherever the arguments may not show it, the part goes alone. Its rows are compared, as they were stored, with the rows that others have claimed (`add rows`, in `effects.sql`).

**Test.** `TestNoRowRestsOnAnotherPartsHoweverItRefersToIt` (`store/postgres/reserve`).

**Cost.** Such parts share a round trip and a flush, but no statements. That includes a row with a foreign key to a `Rows` table whose key is generated.
