# guard-9. A service could answer for an invented name

**How it showed.** A transaction of `buckeroo` and `plumless`, whose checksums are equal, committed on the word of `plumless` alone. Its list was then kept for ever.

**Cause.** An answer for an id alone marked the first participant as prepared, before the roster said who that was.

**Fix.** `SetServices` sets that bit by name.

**Tests.** `TestAServiceCannotAnswerForANameWithItsChecksum` (`internal/protocol/hostile`).

**Cost.** None.
