# check-200. The lab's check of steps took time that grew with the square of the bookings

**Fixed.**

**How it showed.** 4,856 bookings in steps took 97 s to check, so steps could not be measured at any real rate. The lab also ignored SIGTERM meanwhile.

**Cause.** The history is sorted by the last bytes of an id, and the made-up ids of work and keys all had zeros there. Each was then split from the rest with a sort of its own.

**Fix.** The made-up ids mix their bytes into that place, ids that do share it are sorted once, and the check ends with the run's context.

**Figures.** `peak` in steps at 1,000 a second for 3 s, on 32 cores, in three alternating runs: the whole command took 49.6, 53.8 and 47.0 s at 28b0bb78, and 6.4, 6.6 and 6.5 s at 23d4b8ab.
