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
// The coordinator is whichever acceptor the client wrote to. Ballot 0 carries only "prepared",
// so any number of coordinators may drive one transaction at once. Higher ballots exist to abort.
//
// The paper is in four files. Read them first:
//
//	ballot.go       ballots, and the values that they choose
//	accept.go       the acceptor's two rules, on which all safety rests
//	coordinate.go   ballot 0, from Submit to Decision
//	recover.go      higher ballots, and how rivals keep apart
//
// The rest is what the paper leaves out:
//
//	messages.go, id.go, machine.go         the vocabulary
//	client.go, window.go                   the end that submits,
//	participant.go, settlement.go          the end that votes,
//	contacts.go                            and how both choose an acceptor
//	acceptor.go, sessions.go               an acceptor's state, its chores, and who may say what
//	durable.go, replay.go                  what waits for the log, and what is rebuilt from it
//	members.go, quorum.go, disk.go         which replies count when a disk may be empty, damaged or old
//	series.go, epoch.go, closing.go        how transactions are batched into epochs, reduced to a list,
//	lists.go, expiry.go, tombstones.go     copied, and at last forgotten
//	admission.go, limit.go, patience.go    what is refused, and what waits longer, under overload
//	layout.go, growth.go, handover.go      many groups, and how one joins or retires
//	inspect.go, pending.go, measure.go     what an operator sees,
//	operator.go                            and may do
//
// Safety needs nothing of time, and of the network only that it does not forge or duplicate
// a message. For speed the machines expect a link that resends until its session ends and
// says when a peer falls silent; their own timers are a slow second line.
package protocol
