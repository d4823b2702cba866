// Package acceptor is one member of a group. It is the paper's acceptor, and its leader for
// whichever transactions it is asked to coordinate. [Acceptor] hands each message and timer to one
// of its components, and each component names the others that it uses.
//
// The paper is in four files, which apply the rules of package paxos. Read them first:
//
//	accept.go    the voter, which promises and accepts
//	collect.go   the collector, from Submit to the last vote
//	lead.go      the leader's phase 2, from there to the outcome
//	recover.go   its phase 1, in higher ballots
//
// A mistake can give a wrong answer in those, and in these:
//
//	acceptor.go, config.go, env.go    the components, and what they share
//	coordination.go, by_digest.go     what we keep of each transaction that we coordinate
//	announce.go, ask.go               who is told an outcome, and what follows a question about one
//	sessions.go, services.go          who is connected, and what each may say
//	bindings.go                       which store has each service's name
//	marks.go                          which processes have shown that they share that store
//	commits.go, shown.go              which votes that store must have, beyond its marks
//	listing.go                        how a coordinator has a part listed before it counts the vote
//	neighbours.go                     that no service's floors hide the loss of another's, in one store
//	entrust.go                        how those reach the acceptors that the service can ask
//	record.go                         which disks have all of that, and how the others are handed it
//	validate.go                       that an id certifies its transaction, and who may submit it
//	runs.go                           how the commits of a turn share their phase 2
//	gather.go                         how votes are accepted without the coordinator, on long links
//	durable.go, replay.go             what waits for the log, and what is rebuilt from it
//	members.go, quorum.go             the group, and how its answers are counted
//	disk.go, catalog.go               what members tell each other of their disks and series
//	inquire.go, unrecorded.go         when and how participants stand in for acceptors
//	stand_in.go                       when they do so in an even group
//	left_out.go                       when an odd group's series leave out a member, so that one participant is enough
//	doubt.go                          how an abort is put to the services first; see package dispute
//	witnesses.go                      which aborts a client is told only with a service's word, after a replacement
//	findings.go                       how disputes, told aborts and operators' orders are kept
//	mint.go, series.go, epoch.go      which epochs exist, and in which we may act
//	closing.go, lists.go              how an epoch's list is chosen, and copied
//	spill.go                          how an epoch moves to the archive while it cannot be closed
//	expiry.go, tombstones.go          how a list is dropped, and what is left of it
//	growth.go, handover.go            many groups, and how one joins or retires
//	seats.go                          how an even group agrees to give a seat to a spare
//	relay.go                          calls that a client makes before it submits, and their results
//	shortcut.go                       what other threads need in order to relay those calls themselves
//	pause.go                          an operator's pause of some services
//	maintenance.go                    the periodic work of all the components
//	inspect.go                        what an operator relies on before taking a disk away
//	operator.go, unrecoverable.go     what an operator may do once an outcome is lost
//
// The other files say "Progress" in their first line. They decide what to refuse, whom to ask, and when to
// repeat a request, begin a ballot, close an epoch or copy a list, all of which is safe at any time.
package acceptor
