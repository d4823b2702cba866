# core-13. A client can find two transactions with one id

**Open.**

**How it showed.** Only 96 bits of an id depend on its transaction, so 2^48 hashes find a pair. That splits only the client's own transaction. No collision was made.

**Cause.** `Roster.ID` cuts its hash to 12 bytes, and the roster's inner hash has only 16.

**Tests.** `TestAnIDIsTooLongForItsClientToFindACollision` (`internal/protocol`), which is expected to fail.
