# report-6. A table that is made in another database makes every transaction wait for the whole catalog

**Open.** Found by a search of other projects' reports, and shown again at `aeb32630`.

**How it showed.** A MariaDB server had 3,000 tables, and a job made three more a second in a database that the service could not reach. A charge's median wait rose from 24 ms to 404, in both of two runs, with its locks held. It did not rise when the job only wrote rows.
In MySQL, beside 4,000 tables and two changes a second, the p90 rose from 29 ms to 181.

**Cause.** A survey's version is the sum of the server's counters of such statements (`migrationCounters`, in `store/mysql/survey.go`). Each change has every database read again before the next vote. [limit-34](limit-34-a-temporary-table-looks-like-a-migration.md) has the same root.

**A fix** would be to survey only what the service's user can reach, with what its triggers and cascades lead to. It was not tried.

**Test.** `TestNoVoteWaitsForTheCatalogAfterATableIsMadeInAnotherDatabase` (`store/mysql`), which is expected to fail.
