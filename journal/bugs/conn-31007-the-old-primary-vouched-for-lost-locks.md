# conn-31007. After a MySQL switchover, the service took a row that its held part had locked

**Fixed.** It was found by the search of the connectors and their leads at `aeb32630`.

**How it showed.** The same two transactions both committed in six runs of eight, with the old primary up and read-only.

**Cause.** The check for lost locks vouched for a new connection, but asked on another, which still led to the old primary.

**Fix.** Each connection knows its server's name, and the check asks on one that leads to the same, which must be writable. See [the design](../mysql-switchovers.md).

**Tests.** `TestAPartKeepsARowThatItOnlyLockedAcrossASwitchover`, and `TestNothingThatTheOldPrimarySaysIsTakenForTrueOfTheNew`, which has the application's pool too.

**Cost.** Each new connection for the application's SQL takes one more round trip, of two statements.
