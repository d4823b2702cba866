# limit-34. In MySQL, anybody's temporary table makes transactions wait

**Open.** Found by a reading of the documents' limits.

**How it showed.** After any session makes a temporary table, the next votes wait while the store reads the catalog again. No answer is wrong. A dump slows the reservation store too, which is [record-6](record-6-beside-a-long-snapshot.md).

**Cause.** The store detects a migration by the server's counts of statements, and MySQL counts a temporary table as it does any other. No fix has been tried.

**Test.** `TestNoVoteWaitsForTheCatalogAfterSomebodyElsesTemporaryTable` (`store/mysql`, with `-mysql`). It passes on MariaDB.
