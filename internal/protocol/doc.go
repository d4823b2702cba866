// Package protocol has the ids, messages and log records of Paxos Commit (Gray and Lamport, 2006).
// The packages below it run the protocol as three pure state machines: a client, an acceptor and a
// participant. Messages, time and randomness go in; messages and writes come out. The server, the
// SDK and the simulator all run this code.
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
// Where the acceptors are far apart it takes four; see direct.go.
//
// The coordinator is whichever acceptor the client wrote to. Ballot 0 carries only final votes,
// so any number of coordinators may drive one transaction at once. Higher ballots are for a vote
// that does not come, and for a majority that includes a restarted member.
//
// # Where a mistake can give a wrong answer
//
// Anywhere in this package, and anywhere in the six that hold the rules. Those have no timers and
// send nothing, their state is private, and they assert their invariants. Read them first:
//
//	paxos        what an acceptor may promise and accept, and what a leader may propose
//	quorum       when enough parties have answered
//	membership   which disks may have forgotten, and so how each answer counts
//	retention    when a list of outcomes may be dropped
//	identity     which store may speak for a service
//	dispute      when an abort that rests on the lack of a record may be told, or overruled
//
// Nowhere in these two, which none of the above may import:
//
//	flow           limits, shares and timers
//	flow/routing   which acceptor a client or a participant turns to
//
// The three roles apply the first kind at times that the second kind chooses. So the first line of
// each of their files says "Safety" if a mistake there can give a wrong answer, and "Progress" if
// it can only cost time. Each role's doc.go lists the files of the first kind.
//
//	acceptor      accepts, coordinates, and closes epochs
//	participant   votes for the services of one store, and applies outcomes
//	client        submits and looks up
//
// The tuning constants of flow, of routing and of each role are in that package's constants.go.
//
// A role imports no other role. TestImportsPointDown and TestEveryFileOfARoleSaysWhatItProtects
// keep all this true.
//
// # Words
//
//	incarnation   one run of an acceptor's process, from start to crash
//	lineage       the earlier incarnations whose writes a disk holds
//	roster        the list of a transaction's participants, which its id certifies
//	part          one service's share of a transaction
//	veto          a store's durable promise never to hold a part
//	register      a participant's own promise and acceptance for a part
//	epoch         a short run of transactions, which are closed and forgotten together
//	minting       making a transaction's id, which names a current epoch
//	series        a run of epochs that one incarnation has opened
//	era           a group's founding and its count of replacements, which each series is stamped with
//	reach         the end of the epochs that a majority has allowed a series
//	closing       one ballot for a whole epoch, which chooses its list
//	list          the transactions of an epoch that committed; all others aborted
//	spilling      moving an epoch that cannot be closed yet from memory to the archive
//	floor         the epoch below which a participant holds nothing, and prepares nothing
//	settled       said of a service in the epochs below its floor, whose lists it no longer needs
//	successor     the group that answers for one that has retired
//	run           the commits that a coordinator proposes in one turn, which share their phase 2
//	turn          one batch of a machine's messages and timers, after which it sends what it has to say
//
// Package quorum defines the two kinds of quorum: wide and bare.
//
// Safety needs nothing of time, and of the link only that it does not forge or duplicate a
// message. The network may do both to packets, and package transport discards those. For speed the
// machines expect a link that resends until its session ends and says when a peer falls silent;
// their own timers are a slow second line.
package protocol
