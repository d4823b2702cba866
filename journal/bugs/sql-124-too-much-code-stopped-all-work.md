# sql-124. In a database with a great deal of code, no work could begin

**How it showed.** Under the race detector, `Begin` failed with a broken pipe in a database that had many long routines. Without it, the store reads about 2 MB of code in a second.

**Cause.** The store read the code between its queries of the catalog. The idle limit of 3 s ended the session, the next query failed, and the reading was dropped. So every work began it again.

**Fix.** The queries come first, and the reading is kept whatever becomes of the session (`store/postgres/admit.go`). The work that made such a reading, or waited for it, still aborts.

**Test.** `TestAReadingOfLongRoutinesIsKeptThoughItOutlastsItsSession` (`store/postgres`).

**Attacked** by somebody else. By reading only: the version is read before the code, so a reading that is kept is never older than its version.
