# core-13. A client could find two transactions with one id

**How it showed.** Only 96 bits of an id depended on its transaction, so 2^48 hashes found a pair. That split only the client's own transaction. No collision was made.

**Cause.** `Roster.ID` cut its hash to 12 bytes, and the roster's inner hash had only 16.

**Fix.** They have 20 and 24, so a pair takes 2^80 hashes.

**Test.** `TestAnIDIsTooLongForItsClientToFindACollision` (`internal/protocol`).

**Cost.** An id has 36 bytes where it had 28, and 74 characters where it had 58. The acceptors' lists grow by half. Every format that holds an id has a new version, so older acceptors, stores and saved transactions are refused, and left untouched. MariaDB's names of held parts are no longer plain text.
