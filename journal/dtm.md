# Against DTM, on PostgreSQL

**Problem.** [Our baselines](baselines.md) are our own code. A team that wants transactions across services is more likely to install DTM, so we ran
the same bookings through its try-confirm-cancel mode (TCC).

Keelwright was at `136a0c2`, with `store/postgres`. Both worked on the same rows of eight databases in one PostgreSQL server, with skewed keys, on a shared
32-core machine. Each figure is from one to three short runs. The program that drove DTM was not committed, so these cannot be repeated from this repository.

| offered a second | packet loss | system | p50, ms | p99, ms | failed |
| --: | --- | --- | --: | --: | --- |
| 1,000 | none | Keelwright | 3.3 | 7.6 | |
| | | DTM | 17 | 37 | |
| 500 | 5% | Keelwright | 3.0 | 5.9 | |
| | | DTM, with TCP's least timeout lowered to 5 ms | 23 | 64 | |
| 2,000 | none | Keelwright | | | **60%,** in three runs of three |
| | | DTM | | 450 to 1,100 | none |

When a coordinator died, Keelwright freed its rows within 30 ms. DTM took about 12 s as shipped, and 3 to 4 s with its timers shortened, provided that the client survived.

**We lost at 2,000 a second,** and hot rows were not the only cause. With uniform keys 36% of our bookings still failed, and none did once each service had a server of its own.
[Round trips and flushes](sql-round-trips.md#eight-databases-in-one-server) has the cause and a partial repair, and [reservations](reservations.md) the store that needs no prepared transactions.
[A later comparison](dtm-again.md) has both, and MySQL.
