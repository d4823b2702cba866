# sql-38. Other spellings of a date still let an abort delete another row

**Partly open.** The case of a range is expected to fail. A date that follows its time, as in `10:00 01,02,2030`, gets past the patterns too, and has no test. Not tried: to have the server write each value back in ISO form before the vote, in place of these patterns.

**How it showed.** As [sql-35](sql-35-a-time-with-no-zone.md) did, after a change of `DateStyle`, with `01, 02, 2030` or `02-Jan-03` in a claim's key. And `2030/01/02 10:00` was refused, though its year is first.

**Cause.** The check knew only three numbers with one of four characters between them. PostgreSQL takes almost anything as a separator.

**Fix.** A value also votes no if its first two numbers each have fewer than three digits, and are not a time of day.

**Tests.** `TestAnOutcomeReadsATimeAsItsReservationDid` and `TestTimesThatMeanTheSameEverywhereGetAVote` (`store/postgres/reserve`).

**Cost.** A year needs all its digits. The new rule sees only the first date of an array or a range, and nothing after an opening parenthesis, where commas may separate a composite's fields.
