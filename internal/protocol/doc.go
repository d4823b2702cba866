// Package protocol is Paxos Commit (Gray and Lamport, 2006) as three pure state machines:
// [Client], [Acceptor] and [Participant]. Messages, time and randomness go in; messages and
// writes come out. The server, the SDK and the simulator all run this code.
//
// A transaction that meets no trouble takes six hops and waits for two disks:
//
//	client     coordinator      participants     acceptors
//	  |--Submit--->|                 |               |
//	  |            |----Prepare----->| (sync)        |
//	  |            |<-----Vote-------|               |
//	  |            |--------Phase2a, ballot 0------->| (sync)
//	  |            |<-------------Phase2b------------|
//	  |<-Decision--|----Decision---->|               |
//
// The coordinator is whichever acceptor the client wrote to. Ballot 0 carries only final votes,
// so any number of coordinators may drive one transaction at once. Higher ballots are for a vote
// that does not come, and for a majority that includes a restarted member.
//
// The paper is in four files. Read them first:
//
//	ballot.go       ballots, and the values that they choose
//	accept.go       the acceptor's two rules
//	coordinate.go   ballot 0, from Submit to Decision
//	recover.go      higher ballots, and how rivals keep apart
//
// The paper trusts every disk. Surviving one that is empty, damaged or old takes package quorum and:
//
//	quorum.go, disk.go, members.go   what is known of each member's disk
//	catalog.go                       how a new disk learns which series are older than itself
//	inquire.go, register.go          participants that stand in for an acceptor, and the value to propose
//	roster.go                        how a transaction's participants are found
//
// The rest is what the paper leaves out:
//
//	messages.go, id.go, machine.go         the vocabulary
//	client.go, window.go                   the end that submits,
//	participant.go, settlement.go          the end that votes,
//	contacts.go                            and how both choose an acceptor
//	acceptor.go, sessions.go               an acceptor's state, its chores, and who may say what
//	durable.go, replay.go                  what waits for the log, and what is rebuilt from it
//	series.go, epoch.go, closing.go        how transactions are batched into epochs, reduced to a list,
//	lists.go, expiry.go, tombstones.go     copied, and at last forgotten
//	shelve.go                              or put aside while they cannot be closed
//	admission.go, limit.go, patience.go    what is refused, and what waits longer, under overload
//	account.go, orphans.go, lookups.go     how much of all that one credential may use
//	relay.go                               calls that a client makes before it submits, and results
//	layout.go, growth.go, handover.go      many groups, and how one joins or retires
//	inspect.go, pending.go, measure.go     what an operator sees,
//	operator.go                            and may do
//
// Safety needs nothing of time, and of the network only that it does not forge or duplicate
// a message. For speed the machines expect a link that resends until its session ends and
// says when a peer falls silent; their own timers are a slow second line.
package protocol
