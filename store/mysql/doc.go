// Package mysql is a [keelwright.Store] for a service that keeps its data in InnoDB tables of
// MySQL 8.0.33 to 9.6, or MariaDB 10.11. On any other version it only finishes the parts that are held.
//
// The application supplies one [Handler], which makes its changes in a SQL transaction. The store
// holds that as an XA transaction until the outcome is known, applies it exactly once, and recovers
// after a crash of the service or the server. Any number of replicas may open the same database at
// once, and each finishes what the others leave.
//
// The store keeps a few small tables, whose names begin with keelwright_, and the first [Open] creates
// them. docs/guides/mariadb.md is the guide, with the settings and grants that the server needs.
// The store is tested on MySQL 8.0, 8.4 and 9.6. It takes no work on MariaDB until an operator accepts its risk.
//
// # Stored code
//
// The store's refusals cover the routines, triggers and views that a statement names. It goes by the words in that
// code, even in comments, so it may refuse too much. Code that is built as it runs, or that the service's user may not
// see, counts as taking a shared lock, and a named lock in it is refused if it is still held at the vote. To show the
// store a view, grant SHOW VIEW and SELECT, and for another database's triggers TRIGGER.
//
// In MariaDB, a handler that names such code is run again at SERIALIZABLE. A step gets [keelwright.ErrConflict], and
// its replica runs all later steps at that level. If READ COMMITTED was chosen, the step is refused.
//
// # Sessions
//
// The server's settings apply, except that unique_checks is on and innodb_snapshot_isolation is off. The character set
// must extend ASCII. A transaction that changes a setting or a user variable, or makes a temporary table or a PREPARE,
// costs a new connection, so that none of those reaches the next. USE is refused. As in any pool, LASTVAL() may give an
// earlier transaction's value.
//
// In a joined call, all of a transaction's connections share one session, and its steps count as one connection:
//
//   - A statement fails if it would use a setting, a user variable or a last result of another connection that is out
//     at the same time. Only one of those may have temporary tables or PREPAREs.
//   - A connection brings along the user variables that it has from outside the transaction. If a setting was changed
//     there, it cannot join until that is put back.
//   - GET_LOCK is refused, and at READ COMMITTED so are shared locks.
//   - A ReadOnly transaction allows only queries, and none that names a function which may write.
//   - SET may not turn autocommit or unique_checks off, or make the session read-only.
//
// # Operation
//
// A wait for a row that runs out gives error 1205; see [WithLockTimeout]. After a migration or a TRUNCATE in any
// database, transactions wait while the store reads the catalog.
//
// The name that XA RECOVER shows for a held part has its transaction's id, in hexadecimal and without dashes. The work
// of [keelwright.Client.Run] has a random name instead, and its id is in an uncommitted row of keelwright_work.
//
// Pass values as parameters. In a busy MySQL, a part whose plain statements have the same text as another's is cheaper,
// though a joined one only at READ COMMITTED. journal/sql-round-trips.md has the counts.
package mysql
