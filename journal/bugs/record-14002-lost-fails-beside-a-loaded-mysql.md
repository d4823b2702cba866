# record-14002. `keelwright lost` can fail while its MySQL service is under load

**Open,** and not traced. Found by [the recorded runs](../recorded-runs-at-303cef1f.md). No answer was wrong. We do not know which change brought it.

**How it shows.** A MySQL service with two replicas was restored under 120 calls a second, some of them retries of lost keys. The command failed in three runs of three, after 35 to 80 s.
The errors were "did not answer in time", 1205 and "no connection is free", and the service logged nothing. A fourth, on starved cores, was stopped after 90 s. The one time that it was run again to its end, it listed 452 parts, complete, after another 48 s.
At 10, 40 and 60 calls a second it succeeded at once, as it did with PostgreSQL at 120.

**Guesses, none tested.** One conflict or one full pool discards the answer for up to 512 parts, and the question starts again. Each inspection also waits for one row of `keelwright_flush`, as in [record-7001](record-7001-a-slow-mysql-keeps-locks.md).

**Workaround.** Run it again, with less load.

**Test.** None.
