package node

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A node has one thread for all its peers, so it shares its turns out by credential. In each turn
// a credential's messages are handled up to an allowance, and the rest wait in its own queue for the
// next turn, which begins at once. A credential that is alone thus gets the whole thread, and one
// that floods adds one allowance to each of the others' turns. When its queue is full its sessions
// stop taking messages in, so nothing is lost. Other acceptors are trusted, and have no account.

const (
	// workPerTurn is a credential's allowance. A unit of work is one message, bytesPerWork of an
	// envelope or itemsPerWork of its lists' items, and takes about a microsecond.
	workPerTurn  = 512
	bytesPerWork = 512
	itemsPerWork = 16
	// maxItems bounds how long one envelope can hold the thread. No request has a longer list than a
	// claim to have settled.
	maxItems = 1 + protocol.MaxSettledSeries
	// trustListWork pays for checking a signature.
	trustListWork = 128

	// A credential's queue is full at this many envelopes, or bytes.
	maxQueuedEnvelopes = 4096
	maxQueuedBytes     = 4 << 20

	// A service's credential may have maxServiceSessions at each acceptor, and any other maxClientSessions. Every replica of
	// a service is told of every other, so those cost more. A credential may open them all at once, and as many again in
	// each reopenPeriod, since each is sent the trust list and the layout.
	maxServiceSessions, maxClientSessions = 1024, 10_000
	reopenPeriod                          = 10 * time.Second

	// A listener's last places are kept for acceptors, and for credentials that have only a few sessions.
	keptForAcceptors, keptForFew, fewSessions = 1 << 10, 1 << 13, 16

	pruneInterval = 10 * time.Second
)

// An account is what one credential is using of a node.
type account struct {
	link  transport.Account
	peers map[transport.Peer]bool // its sessions with this node

	work        int  // done and not yet paid for; a large envelope can take several turns' allowance
	busy        bool // it is in sharing.busy
	queue       []queuedEnvelope
	queuedBytes int
}

type queuedEnvelope struct {
	from     *outbox
	envelope []byte
}

// sharing is a node's accounts.
type sharing struct {
	parties *parties
	busy    []*account // those with work to pay for, or a queue
}

// parties is the credentials that use a node or any of its siblings. Their sessions are bounded for all of those together.
type parties struct {
	places int // for sessions

	mu       sync.Mutex
	byName   map[string]*party
	pruneDue time.Duration
}

type party struct {
	transport.Party
	openedTo time.Duration // the sessions that it has opened are paid for until then
	accounts map[*sharing]*account
}

// open returns the account for a credential's new session, or why it may not have another now.
// The node and its siblings have so many sessions in all, with the new one. evict ends another's to make room.
func (sh *sharing) open(now time.Duration, credential string, role pki.Role, all int, evict func(transport.Peer, error)) (*account, error) {
	ps, most := sh.parties, maxClientSessions
	if role == pki.RoleService {
		most = maxServiceSessions
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if now >= ps.pruneDue {
		ps.pruneDue = now + pruneInterval
		maps.DeleteFunc(ps.byName, func(_ string, p *party) bool { return p.Sessions() == 0 && p.openedTo+time.Second <= now })
	}
	p := ps.byName[credential]
	if p == nil {
		p = &party{accounts: map[*sharing]*account{}}
		ps.byName[credential] = p
	}
	switch {
	case p.Sessions() >= most:
		return nil, fmt.Errorf("%d processes are connected with this credential, which is the most that it may have; stop some, or issue another credential", most)
	case p.openedTo-now >= reopenPeriod:
		return nil, fmt.Errorf("this credential has opened more than %d sessions in %v; look for processes that keep restarting", most, reopenPeriod)
	case all > ps.places-keptForFew && p.Sessions() >= fewSessions, all > ps.places-keptForAcceptors && !sh.makeRoom(p, evict):
		return nil, ps.errFull()
	}
	if p.openedTo = max(p.openedTo, now) + reopenPeriod/time.Duration(most); p.accounts[sh] == nil {
		p.accounts[sh] = &account{link: transport.Account{Party: &p.Party}, peers: map[transport.Peer]bool{}}
	}
	return p.accounts[sh], nil
}

func (ps *parties) errFull() error {
	return fmt.Errorf("more than %d processes are connected to the cluster; stop some, or have them share an agent", ps.places-keptForFew)
}

// makeRoom ends a session of the credential that has the most, if that is at least twice what a newcomer will have.
// So a listener keeps a credential out only if nearly every place is another's only one.
func (sh *sharing) makeRoom(newcomer *party, evict func(transport.Peer, error)) bool {
	var peers map[transport.Peer]bool
	most := 2*newcomer.Sessions() + 1
	for _, p := range sh.parties.byName {
		if a := p.accounts[sh]; a != nil && len(a.peers) > 0 && p.Sessions() > most {
			peers, most = a.peers, p.Sessions()
		}
	}
	for peer := range peers {
		delete(peers, peer)
		evict(peer, sh.parties.errFull())
		return true
	}
	return false
}

// share handles an envelope now if its sender's allowance has room, and otherwise queues it.
func (n *Node) share(now time.Duration, from *outbox, envelope []byte) {
	a := from.account
	if !a.busy {
		a.busy, n.busy = true, append(n.busy, a)
	}
	// Payloads outlive this call, and share one copy.
	envelope = transport.Keep(envelope)
	if a.work < workPerTurn && len(a.queue) == 0 {
		a.work += n.handle(now, from, envelope)
		return
	}
	a.queue, a.queuedBytes = append(a.queue, queuedEnvelope{from, envelope}), a.queuedBytes+len(envelope)
	a.link.Paused = a.full()
}

func (a *account) full() bool {
	return len(a.queue) >= maxQueuedEnvelopes || a.queuedBytes >= maxQueuedBytes
}

// serveQueues gives each credential its next allowance, and reports whether any envelope still waits.
func (n *Node) serveQueues(now time.Duration) (more bool) {
	n.busy = slices.DeleteFunc(n.busy, func(a *account) bool {
		for a.work = max(0, a.work-workPerTurn); a.work < workPerTurn && len(a.queue) > 0; {
			q := a.queue[0]
			a.queue[0], a.queue, a.queuedBytes = queuedEnvelope{}, a.queue[1:], a.queuedBytes-len(q.envelope)
			a.work += n.handle(now, q.from, q.envelope)
		}
		a.link.Paused, a.busy = a.full(), a.work > 0 || len(a.queue) > 0
		more = more || len(a.queue) > 0
		return !a.busy
	})
	return more
}
