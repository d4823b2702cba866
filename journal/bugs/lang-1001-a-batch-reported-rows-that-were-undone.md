# lang-1001. A JDBC batch reported rows that had been undone

**Fixed.** The outside search of the libraries found it. A handler caught a batch's error, read that 767 rows were written, and committed with none.

**Cause.** The driver takes each piece of a long batch for committed, and the agent undoes all of it. Java and TypeScript also reported the driver's own errors as the server's, so the agent undid statements that had succeeded.

**Fix.** The counts all say that the batch failed. In auto-commit mode the try aborts if the driver would have kept rows. Keeping those would need the driver's own division of the batch, which it does not show. An error that is only the driver's undoes nothing.

**Test.** `aTransactionDoesNotCommitWithoutTheRowsThatABatchWouldHaveKept`, `aWriteStaysIfOnlyTheDriverFindsFaultWithIt`, and `same-as-plain.test.mts`. The program that first showed the bug now stops with an error.

**Cost.** A try cannot go on after such a batch.
