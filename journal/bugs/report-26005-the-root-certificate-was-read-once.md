# report-26005. A store never read its `sslrootcert` again

**Fixed.** It was found by the search for situations that other projects' users have reported, at `aeb32630`.

**How it showed.** After the database's authority was replaced, a committed part kept its locks until the service restarted.

**Cause.** The connection string was parsed once, and only the password was taken afresh.

**Fix.** Each new connection of both PostgreSQL stores, and to their standbys, reads the certificates again. MySQL's connection string names no files.

**Tests.** `TestEachConnectionReadsItsFilesAgain`, for both stores.

**Cost.** One more parse of the connection string for each connection that may use TLS.
