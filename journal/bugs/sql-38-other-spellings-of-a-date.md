# sql-38. An abort deleted another row, because a value meant something else by then

**How it showed.** As [sql-35](sql-35-a-time-with-no-zone.md) did, after a change of `DateStyle`, with a date in a range, an array or a composite, or after a time of day.
`IntervalStyle`, `lc_monetary` and the `search_path` of a `regclass` did the same.

**Cause.** A part's values were saved as the handler's text, and each step read them again with its own session's settings.

**Fix.** The server reads each value once, before the vote. It saves the value as printed with fixed settings, and every step parses it with those (`keelwright_print` and `keelwright_parse`, in `batch.sql`).
Only a few types, such as numbers and text, are known to need none of that. A `Custom` can convert a value by itself, so the part also saves the session's formats, and its outcome runs with them.

**Tests.** `TestAValueIsReadOnlyOnce`, `TestNowIsTheTimeOfTheReservation`, `TestACustomIsFinishedWithTheSettingsThatItWasReservedWith` and `TestAnOutcomeReadsATimeAsItsReservationDid` (`store/postgres/reserve`).
The cases of money run only where there is a German locale.

**Cost.** A part with such a value or a `Custom` saves about 130 bytes more, and is sent back to its replica. In one run on a busy machine, it cost the server about a third more in large batches. An earlier build leaves it held, and says that it lacks the declaration `settings`. Parts that an earlier build reserved are read as before.

**What failed.** Refusing ambiguous text by patterns, twice. PostgreSQL takes too many spellings.
