# spec-27002. With several hosts, only the first one's line of the password file was read

**Fixed.** It was found by the search that compared the code with other systems' specifications, at `aeb32630`.

**How it showed.** After a failover and a rotation, the store sent the old password to the second host, and took no more work.

**Cause.** pgx looks the password up once, for the first host.

**Fix.** The store looks for the line of the host that it has dialled, and failing that for the first host's.

**Tests.** `TestEachConnectionReadsItsFilesAgain`, for both stores.

**Cost.** With several hosts, one more look-up of a name for each connection.
