# conn-31007. After a MySQL switchover, the service took a row that its held part had locked

**Fixed.** It was found by the search of the connectors and their leads at `aeb32630`.

**How it showed.** The same two transactions both committed in six runs of eight, with the old primary up and read-only.

**Cause.** The check for lost locks vouched for a new connection, but asked on another, which still led to the old primary.

**Fix.** Each connection knows its server's name, and the check asks on one that leads to the same.

**Tests.** `TestAPartKeepsARowThatItOnlyLockedAcrossASwitchover`.

**Cost.** One more column as a connection is made.
