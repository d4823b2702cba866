# sql-331. In MariaDB, a joined prepared statement read a rounded `FLOAT`

Found by a tester of the Go client, on real processes.

**How it showed.** A prepared `SELECT` of a `FLOAT` gave 1234567 alone, and 1234570 in a joined call.

**Cause.** The work's session got a prepared statement as text, for which the server prints six digits.

**Fix.** In MariaDB the session prepares it too (`dispatch`, in `store/internal/sqlwork/driver.go`).

**Test.** `TestAPreparedStatementReadsWhatItDoesAlone` (`store/mysql`).

**Cost.** One more round trip for a prepared statement that has no arguments, or for any with `interpolateParams`.

**Attacked** by a tester. A prepared `FLOAT`, `FOUND_ROWS()`, the count of warnings and GORM's prepared mode gave what they do alone.
