// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/membership"
)

// peers is who is connected, and what is known of each member of the group.
type peers struct {
	*env

	isolatedAt        protocol.Time      // when we last lacked a majority
	restartHeardAt    protocol.Time      // when we last heard of a new incarnation
	loopback          []protocol.Message // sent to ourselves
	members           []member           // indexed by Member, ourselves included
	incarnationsKnown uint64             // counts the incarnations that we have heard of
	sessions          map[protocol.Peer]*session
	subscribers       []*session                       // clients and participants, in a reproducible order
	submitters        []*session                       // the clients among those
	clients           map[protocol.ClientName]*session // those that have introduced themselves
	services          map[string]*service
	numbered          []*service                     // the same, by number
	tagged            map[protocol.ServiceTag]string // the name of each service; empty if two have the same tag
	majorityAt        protocol.Time                  // when we last reached a majority
	path              votePath
}

// A member is what we know of an acceptor in our group.
type member struct {
	membership.Member
	session    *session // nil while disconnected, and for ourselves
	introduced bool     // its Hello came from this session

	untold  []*series // those whose tombstones it may lack
	catalog catalog

	heardAt      protocol.Time // when it last sent us anything
	metAt        protocol.Time // when our latest session with it began
	workedAt     protocol.Time // when its disk was last not known to hang
	answeredAt   protocol.Time // when it last answered one of our phases
	lag          protocol.Time // how long that answer took
	answeredUpTo protocol.Time // when the latest phase that it has answered began
}

func (ps *peers) reachable(i protocol.Member) bool {
	m := &ps.members[i]
	return i == ps.cfg.Self || m.session != nil && m.introduced && !m.session.suspect
}

func (ps *peers) reachableMembers() (set protocol.Members) {
	for i := range protocol.Member(ps.cfg.Size) {
		if ps.reachable(i) {
			set.Add(i)
		}
	}
	return set
}

// workingMembers leaves out those whose disks have stopped answering.
func (ps *peers) workingMembers() (set protocol.Members) {
	for i := range protocol.Member(ps.cfg.Size) {
		if ps.reachable(i) && !ps.members[i].Stalled {
			set.Add(i)
		}
	}
	return set
}

func (ps *peers) isMajority(set protocol.Members) bool { return set.Count() > ps.cfg.Size/2 }

func (ps *peers) hasMajority() bool { return ps.isMajority(ps.reachableMembers()) }

func (ps *peers) own() *protocol.Hello { return &ps.members[ps.cfg.Self].Hello }

// send passes a message to a member if it is connected. Whoever needs an answer asks again.
func (ps *peers) send(to protocol.Member, m protocol.Message) {
	if to == ps.cfg.Self {
		ps.loopback = append(ps.loopback, m)
	} else if s := ps.members[to].session; s != nil {
		ps.net.Send(s.peer, m)
	}
}

// broadcast sends to every member outside a set, ourselves included.
func (ps *peers) broadcast(m protocol.Message, except protocol.Members) {
	for to := range protocol.Member(ps.cfg.Size) {
		if !except.Has(to) {
			ps.send(to, m)
		}
	}
}
