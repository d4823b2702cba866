// Package reserve is a [keelwright.Store] for a busy service that keeps its data in PostgreSQL.
//
// The application declares the changes that it makes to its own tables, and supplies one [Handler],
// which says which of them a request needs:
//
//   - [Hold.Take] takes from a [Counter], and never goes below its minimum.
//   - [Hold.Claim] inserts a row of a [Unique], unless its key is taken.
//   - [Hold.Insert] inserts one of some [Rows] when the transaction commits.
//   - [Hold.Lock] keeps other transactions from locking the same name.
//   - [Hold.Run] runs a [Custom] reservation, whose SQL the application writes.
//
// A joined HTTP or gRPC handler says the same through [Add].
//
// A held part is an entry in an ordinary committed row, which lists what to do on a commit and on an abort. So
// hundreds of parts share one row, one round trip and one flush, and no row stays locked between the vote and
// the outcome. The server needs no max_prepared_transactions, and may be behind a pooler in
// transaction mode. Any number of replicas may open the same schema at once.
//
// The price is isolation: other readers of a table see a reservation before its outcome is known.
// docs/guides/reservations.md is the guide, and batch.sql says why it is safe.
//
// # Triggers and foreign keys
//
//   - Take and Claim work on a table and its partitions, but not on tables that inherit from it. A value such as now is
//     read once, before the vote.
//   - While an outcome waits for another part's claim, new claims in that table are conflicts. If row security could
//     hide a claimed row, any other part's claim is one.
//   - The guard of an Insert covers the keys that Open saw, whose columns you give and no trigger changes. For others,
//     use Claim.
//   - Guards hold in the replica role, and for a logical subscription unless it copies keelwright_log too.
//   - No abort may cascade. A part that leaves a child for ON DELETE CASCADE or SET NULL gets no vote, so have a Cancel
//     delete the child.
//   - A Confirm may delete a counter's row once all who took from it have committed. Let no Cancel do so, and let no
//     outcome delete another part's claim, since two parts could then wait for each other.
//
// # Settings and plans
//
// A setting that the application's SQL makes lasts until the store has finished reserving, confirming or cancelling
// that part, and reaches no other. Behind a pooler or a login trigger, the store refuses those that it could not undo.
// If any routine in the database makes a setting, the parts of a batch that runs the application's SQL go one at a
// time, which is slow. So do those that change anything after a Reserve or a trigger has run.
//
// The application's statements and triggers are planned with indexes and nested loops. A function that needs another
// plan can say so, as with SET enable_hashjoin = on.
//
// # Operation
//
// The batches of one schema run one at a time, and an outcome that takes over a second holds up the others. Services
// may share a schema, each with its own declarations, and only a service's own replicas finish its parts. If a replica
// dies while an unprepared try has an idempotency key, the key gives conflicts for up to 4 s.
package reserve
