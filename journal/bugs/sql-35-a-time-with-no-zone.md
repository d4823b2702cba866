# sql-35. An abort deleted another row, because a time meant something else by then

**How it showed.** A part claimed `2030-01-02 10:00` in a `timestamptz` key, and a replica in another time zone aborted it. The committed row of 09:00 was deleted, and the claimed one stayed. `01/02/2030` did the same after a change of `DateStyle`.

**Cause.** The reservation store saves a part's values as text, and each step reads them with its own session's settings.

**Fix.** Such text votes no, as `now` does. A `timestamptz` or `timetz` needs its zone, and a date in numbers needs its year first. A `time.Time` always has both.

**Tests.** `TestAnOutcomeReadsATimeAsItsReservationDid` and `TestTimesThatMeanTheSameEverywhereGetAVote` (`store/postgres/reserve`).

**Cost.** A handler that gave such text must change. The check does not look inside a composite that also has text, nor for a missing zone in one that has other types. Nor does it cover `IntervalStyle` and `lc_monetary`.
