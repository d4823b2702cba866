# sql-35. An abort deleted another row, because a time meant something else by then

**How it showed.** A part claimed `2030-01-02 10:00` in a `timestamptz` key, and a replica in another time zone aborted it. The committed row of 09:00 was deleted, and the claimed one stayed. `01/02/2030` did the same after a change of `DateStyle`.

**Cause.** The reservation store saves a part's values as text, and each step reads them with its own session's settings.

**Fix.** That of [sql-38](sql-38-other-spellings-of-a-date.md). The first fix refused such text by patterns, and missed some.

**Tests.** `TestAnOutcomeReadsATimeAsItsReservationDid` and `TestTimesThatMeanTheSameEverywhereGetAVote` (`store/postgres/reserve`).
