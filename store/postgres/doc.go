// Package postgres is a [keelwright.Store] for a service that keeps its data in PostgreSQL.
//
// The application supplies one [Handler], which makes its changes in a SQL transaction. The store
// holds that with PREPARE TRANSACTION until the outcome is known, applies it exactly once, and
// recovers after a crash of the service or the server. Any number of replicas may open the same
// schema at once, and each finishes what the others leave.
//
// The server needs max_prepared_transactions above 0, and handlers may reach it through PgBouncer. The store keeps a few
// small tables, whose names begin with keelwright_, and the first [Open] creates them.
// docs/guides/postgresql.md is the guide.
// The store is tested on PostgreSQL 14, 15 and 18, and with PgBouncer 1.18.
//
// # What joined SQL may not do
//
// A joined handler's database transactions are savepoints in one, so the store must itself end their local settings and
// run their deferred triggers. It refuses a further database transaction after any of these:
//
//   - A setting that is not plainly local, or whose name is built, as in set_config('app.' || key, …). A name may be
//     passed whole as an argument.
//   - A local setting together with code that the store cannot read, such as any with EXECUTE, or a volatile routine in
//     C like uuid_generate_v4. After such code, it also refuses to read a setting by a name that is built.
//   - A deferred trigger that sets off another, or whose schema the role may not use, or any while track_counts is off.
//   - A deferred trigger that shares its name and schema with a constraint that is not deferred, if the database has
//     one that is DEFERRABLE INITIALLY IMMEDIATE.
//
// Joined statements run in a session of the store's, whose settings end at the vote. So a sql.Conn that has run a
// statement outside the transaction is refused, and so is a pooled connection whose settings may have changed.
//
// # What makes a part slower
//
// A part's session must be checked and reset unless all its statements are plain: each is one query or change of rows,
// and nothing that it may reach makes a setting, takes an advisory lock for the session, or has EXECUTE. No part is
// plain at a shard, behind the agent, while track_counts is off or in a database with a deferrable trigger. The check
// may read the server's table of locks, so keep max_connections and max_prepared_transactions no higher than you need.
//
// Steps and joined calls cost more in a transaction with over about 17 services. journal/sql-round-trips.md has the
// counts.
package postgres
