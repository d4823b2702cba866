# sql-76. The guide's grants were too few for a view

**How it showed.** A MariaDB user had all the grants that the guide and the error asked for. A procedure that read a view in another database was still refused, with the same error.

**Cause.** The server shows a view's text only to a user who has `SELECT` on it, as well as `SHOW VIEW`.

**Fix.** The error and the guide ask for that too.

**Test.** `TestTheGrantsThatARefusalAsksForAreEnoughForAView` (`store/mysql`).

**Cost.** The service's user must be allowed to read a view that it used to reach only through another user's code.
