// Package keelwright commits a change across independent services, all or nothing, and keeps
// deciding when a coordinator dies in mid-vote.
//
// A client calls [Dial], and then [Client.Commit] with one [Op] for each service. A
// service calls [Serve] with a [Store], which can hold a change ready until it is told the
// outcome; package store/embedded has one. Both dial the acceptors and nothing else.
//
// A commit ends in exactly one of five ways:
//
//	nil           committed: every service applies its part
//	ErrAborted    aborted: no service applies its part
//	ErrRefused    nothing happened, because no service was asked to vote: the work may be tried again
//	ErrInvalid    nothing happened, and trying again will not help
//	ErrUnknown    the wait ended first: submit it again or look it up, but do not redo the work
//
// [Client.Run] makes each request from the results of earlier ones, and [Client.Exec] returns the results
// of requests that are sent together. Both take an idempotency [Key] and [ReadYourWrites]; see docs/guides/steps.md.
//
// What is promised, and what cannot be, is in docs/concepts/guarantees.md.
//
// # Which part to read
//
// To submit transactions, read [Dial], [Client], [Op] and the errors above. To serve them with a ready-made
// store, read [Serve], [Request] and [Decline]. Most programs need nothing else.
//
// To write a store, read [Store], and then whichever of [WorkStore], [AsyncStore] and [Evictor] it can offer.
// Package store/storetest checks it.
//
// [Scope], [Call], [Receipts], [From], [CallFrom], [Service.Join], [Service.Admit] and [Service.Enlist] are
// for writing middleware or a database driver, which carries a transaction over another protocol. An
// application uses the packages middleware/kwhttp and middleware/kwgrpc instead.
package keelwright
