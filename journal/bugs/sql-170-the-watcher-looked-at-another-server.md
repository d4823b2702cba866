# sql-170. In PostgreSQL, the watcher of locks could look at another server

**How it showed.** In an attack on [sql-119](sql-119-new-code-swallows-a-time-out.md)'s fix. The watcher's connection was to one server and the handler's to another, as after a failover that leaves the old one up.
A routine swallowed the backstop's time-out, and the part was held without its write.

**Cause.** A look that found no wait was taken to show that there was none.

**Fix.** A look must find the session, by its process id and the time that it started. If it does not, the result is a conflict, and a watcher that finds none of its sessions connects again (`store/postgres/lockwait.go`).

**Test.** `TestAWaitEndsInAConflictThoughTheStoreLooksAtAnotherServer` (`store/postgres`).

**Cost.** A look returns a row for each session that is in use, and not only for those that wait.

**Attacked** by somebody else. A watcher that the server had no room for still gave a conflict. A clock that jumped forward got past it ([sql-226](sql-226-a-clock-fired-the-backstop.md)), and a pooler did worse ([sql-223](sql-223-a-pooler-dropped-the-settings.md)).
