# sql-105. A full-text search missed what its transaction had written

**How it showed.** In MariaDB, a joined call inserted a row and committed it. A later `MATCH … AGAINST` in the same Keelwright transaction did not find it.

**Cause.** InnoDB updates a full-text index only when the server's transaction commits.

**Fix.** Such a search is refused if an earlier joined statement, or code that it reaches, may have added rows to its table, or assigned one of its columns (`store/mysql/fulltext.go`). [sql-118](sql-118-a-search-missed-a-steps-rows.md) adds steps.

**Test.** `TestAFullTextSearchDoesNotMissWhatItsTransactionWrote` (`store/mysql`).

**Cost.** The search is refused also where the write was rolled back, or is in the same database transaction.
