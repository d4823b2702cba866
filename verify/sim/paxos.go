package sim

import "github.com/keelwright/keelwright/internal/protocol"

// A broken promise gives a wrong answer only if a good deal else goes wrong too. So the acceptor's
// own rule is checked as well, on each record that reaches a disk.

// promises is what one disk has promised since it was last harmed.
type promises struct {
	through  uint64 // the index of the last record read, since opening a log writes its last batch again
	own      map[protocol.ID]protocol.Ballot
	anyOwn   map[protocol.Epoch]protocol.Ballot // the highest of those in an epoch
	closings map[protocol.Epoch]protocol.Ballot
}

func newPromises() promises {
	return promises{own: map[protocol.ID]protocol.Ballot{}, anyOwn: map[protocol.Epoch]protocol.Ballot{}, closings: map[protocol.Epoch]protocol.Ballot{}}
}

func raise[K comparable](ballots map[K]protocol.Ballot, key K, b protocol.Ballot) {
	if ballots[key].Less(b) {
		ballots[key] = b
	}
}

// keptBy takes in a message of the next record, and reports false if it accepts below a promise.
func (p *promises) keptBy(index uint64, record protocol.Message) bool {
	if index <= p.through {
		return true
	}
	switch r := record.(type) {
	case protocol.Phase1a:
		raise(p.own, r.ID, r.Ballot)
		raise(p.anyOwn, r.ID.Epoch, r.Ballot)
	case protocol.Close1a:
		raise(p.closings, r.Epoch, r.Ballot)
	case protocol.Phase2a:
		raise(p.own, r.ID, r.Ballot)
		raise(p.anyOwn, r.ID.Epoch, r.Ballot)
		return p.own[r.ID] == r.Ballot && !r.Ballot.Less(p.closings[r.ID.Epoch])
	case protocol.Close2a:
		raise(p.closings, r.Epoch, r.Ballot)
		return p.closings[r.Epoch] == r.Ballot && !r.Ballot.Less(p.anyOwn[r.Epoch])
	}
	return true
}
