# sql-3902. A transaction that waited long for the catalog failed with "driver: bad connection"

**Fixed.** Several tests of `store/mysql` met that error now and then on a loaded machine. A program could too, after a migration on a slow server with many tables.

**Cause.** A transaction that finds that there has been a migration waits while the store reads the catalog on another connection. After three seconds the server ends it as idle, and its next statement fails with no hint of why.

**Fix.** After so long a wait the transaction ends with `ErrConflict` and the reason, so its client may try again with the catalog already read.

**Rejected.** The store could keep the session awake. But its row in the fence would then keep another replica's veto out, and other services' locks would outlast five seconds.

**Test.** `TestATransactionThatWaitedTooLongForTheCatalogIsTriedAgain` (`store/mysql`). The fix has no cost.
