// Package steps lets a client call its services before it commits, and make each call from the
// results of the earlier ones. It does as XA does: the work first, and then an ordinary transaction
// that prepares it. Paxos never sees a list of participants that grows.
//
//	client --call--> service A   opens work, takes locks, returns a result and a receipt
//	       --call--> service B   the same, with a request made from A's result
//	       --submit--> for each service, "prepare the work that these receipts name"
//
// Three rules keep that safe, and package verify/model/steps checks that each is needed:
//
//   - The lease. Work that is not prepared has promised nothing, so its service discards it alone
//     after [Lease]. That frees the locks of a client that died, and of a call whose reply was lost.
//   - The receipts. A service prepares work only if it holds exactly the calls in the receipts: those
//     of the same opening, no more, and all finished.
//   - The binding. The first prepare takes the work for its transaction. No later call can add to
//     it, and no other transaction can have it.
//
// Like the protocol, the package has no sockets, files or clock, and the SDK and the simulator both run it.
// The simulator does without the gate, the rooms, the holder and the queries.
//
//	table.go      a service's open work, and the three rules
//	tally.go      the receipts that a caller has collected, and draft.go the transaction made of them
//	declines.go   when one shard's decline ends the work at the others
//	messages.go   what is sent, and codec.go its bytes
//	caller.go     the client's end of a call, which repeats it until it is answered
//	gate.go       where tries wait under overload
//	room.go       the work that a service has open for all its clients, and capacity.go how much that may be
//	pace.go       how a client holds back from a service that has no room
//	host.go       the service's end
//	audience.go   the acceptors that take telemetry from either end
//	holder.go     one store's work, until it is prepared or discarded
//	queries.go    questions about results, keys and what has been applied
package steps
