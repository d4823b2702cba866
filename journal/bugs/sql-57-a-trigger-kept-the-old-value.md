# sql-57. An abort gave nothing back, and said that it had

**How it showed.** A trigger on a counter's table answered a rise with `RETURN OLD`. The part got its vote, and its abort lost the stock in silence.

**Cause.** The trial of [sql-48](sql-48-an-abort-that-was-never-tried.md) counted the rows that were updated, and did not look at their values.

**Fix.** In the trial the counters must rise by what was taken. A real abort is not held to that, since a trigger may rightly cap a counter that the application has refilled.

**Test.** `TestAPartThatCouldNotAbortGetsNoVote` (`store/postgres/reserve`).

**Cost.** Two more reads of the rows, on tables with triggers.
