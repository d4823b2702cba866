package stream

import "sync"

// A pending is a request of a scope, while the agent is at work on it.
//
// After the final run of a statement has succeeded, a library goes on without a reply. The store may still find fault
// with that statement, as when it had cancelled a wait for a lock. The application cannot be told, so its scope fails.
type pending struct {
	*Request
	scope *scope

	mu    sync.Mutex
	stage stage
}

type stage uint8

const (
	awaited   stage = iota // the library will see the reply
	undecided              // it has been sent a final run
	goneOn
	finished
)

func (p *pending) mayGoOn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stage = undecided
}

// heard takes the report of a final run, before the library's next line is read, which may end the scope.
func (p *pending) heard(ran *Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.stage != undecided:
	case ran.Succeeded():
		p.stage = goneOn
		p.scope.settling.Add(1)
		p.scope.waiting.Add(-1)
	default:
		p.stage = awaited
	}
}

// finish takes the reply, and reports whether that is to be sent.
func (p *pending) finish(reply *Message) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.stage
	if p.stage = finished; was != awaited && reply.Error != nil {
		p.scope.unheard.CompareAndSwap(nil, reply.Error)
	}
	if was == goneOn {
		p.scope.settling.Done()
		return false
	}
	p.scope.waiting.Add(-1)
	return true
}
