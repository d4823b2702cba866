# report-2. Readers of MariaDB's and MySQL's binary log see aborted parts

**Open,** since a fix is left to try: `Open` could refuse a reader that it now only warns of. It had been called a limit. Verdict of a second reading (model-labelled): confirmed. A vote must be in the log, and the server does not say what its readers do with it.
Its test is `TestAnAbortedPartIsInTheBinaryLogAndInNoTable` (`store/mysql`).

The service's tables and its standbys are right.

**How it showed.** Billing voted, and the vessel declined. The table still had 1000. The log's last row event had 1777, and another had the aborted outbox event. Under load, 38 of 38 aborted bookings were in MariaDB's log, and 31 of 32 in MySQL's.

**Cause.** The server logs a part's rows at `XA PREPARE`, and an abort adds only the statement `XA ROLLBACK`. A reader that follows row events must understand XA to undo them. We read the log with `mariadb-binlog`, and ran no such tool.

**Why it cannot be fixed.** The log is what makes a vote survive a failover, and in MySQL a crash. So no store that uses XA can keep the rows out of it, and the reader is code that Keelwright cannot see.
To refuse a server that has a reader would refuse every asynchronous replica and backup of the log, which the server lists alike.

**What is done.** [The guide](../../docs/guides/mariadb.md#what-to-avoid) and the choice of stores say so, and name the outbox's relay as the safe feed. `Open` warns if more sessions follow the log than there are semi-synchronous standbys. It does not see a reader that comes later.

**Tests.** `TestAnAbortedPartIsInTheBinaryLogAndInNoTable` and `TestOpenWarnsOfAnUnknownReaderOfTheBinaryLog`.

`TestAnUnknownReaderOfTheBinaryLogIsSentNoAbortedRow` is expected to fail.
