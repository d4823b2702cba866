# sql-406. Many repeats of one committed key were answered one at a time

**How it showed.** In MariaDB, 400 callers who repeated one key took 7.9 s, against 1.8 s for 400 different keys.

**Cause.** An inspection took one question about each part, and each inspection has a flush.

**Fix.** Callers who ask the same question share its answer. In the test, 51 of them now need one inspection. The 400 callers were not timed again.

**Test.** `TestCallersShareAnInspectionThatBeganAfterTheyAsked` (`store/internal/sqlstore`).
