package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	coreclient "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/transport"
)

// A client uses [protocol.Client] as the SDK does, and in every way that the SDK allows.
type client struct {
	*process
	machine *coreclient.Client
	caller  *steps.Caller
	queries int // that wait for an answer
	epochs  []protocol.Epoch
	calls   []*call
}

type call struct {
	coreclient.Call
	since time.Duration
}

// custody follows the SDK's: only a transaction that one call ever had can be refused.
type custody uint8

const (
	fresh custody = iota
	held
	shared
	refused
)

func (w *world) addClient() {
	c := &client{}
	c.process = w.addProcess(c, pki.RoleClient, fmt.Sprint("client-", len(w.clients)), nil)
	w.clients = append(w.clients, c)
}

func (c *client) start() {
	n := node.New(c.transport())
	c.machine = coreclient.New(c.w.largestInProfile(), n, func(open []protocol.Epoch) {
		c.epochs = open
		c.caller.SetEpochs(open)
	})
	c.machine.Replica = protocol.Replica(c.w.rand.Uint64())
	c.caller = steps.NewCaller(c.machine, n)
	c.begin(n, c.caller, c.w.youngestInProfile())
}

func (c *client) stepped()   {}
func (c *client) stop()      { c.epochs, c.calls, c.queries = nil, nil, 0 }
func (c *client) losePower() {}

// load begins transactions, now and then in a burst, for as long as the world is loading.
func (w *world) load() {
	if !w.loading {
		return
	}
	w.after(w.around(w.transactionGap), w.load)
	w.burst(pick(w.dice, 1, 1, 1, 1, 1, 4))
}

func (w *world) burst(n int) {
	for range n {
		c := pick(w.dice, w.clients...)
		c.later(w.between(us, 2*ms), c.transact)
	}
}

func (c *client) transact() {
	w := c.w
	if len(c.epochs) == 0 || !w.loading {
		return
	}
	if w.steps > 0 && w.chance(w.steps) {
		c.beginTry()
		return
	}
	t := w.mint(pick(w.dice, c.epochs...), shuffled(w.dice, w.services)[:1+w.rand.IntN(min(3, len(w.services)))])
	w.closing(t.ID.Epoch).exists = true
	c.submitAndMeddle(t)
}

func (c *client) submitAndMeddle(t *transaction) {
	w := c.w
	if w.savedFirst {
		t.custody = shared
	}
	if !w.chance(w.meddling) {
		c.submit(t)
		return
	}
	c.later(pick(w.dice, 0, 0, 0, w.between(ms, 5*time.Second)), func() { c.submit(t) })
	for range 1 + w.rand.IntN(3) {
		w.after(w.between(50*us, 10*time.Second), func() { w.meddle(t) })
	}
}

func (w *world) mint(epoch protocol.Epoch, services []string) *transaction {
	var m protocol.Submit
	for _, service := range services {
		payload := make([]byte, 1) // the key to lock
		if w.chance(0.02) {
			payload = make([]byte, 3*transport.MaxUnfragmented)
		}
		if payload[0] = byte(w.rand.IntN(w.keys)); w.chance(w.sharedLocks) {
			payload = nil
		}
		m.Ops = append(m.Ops, protocol.Op{Service: service, Payload: payload})
	}
	_, _ = w.Read(m.Nonce[:])
	m.ID = protocol.Mint(epoch, m.Nonce, m.Ops)
	t := w.transaction(m.ID)
	t.Submit, t.exposed = m, slices.Contains(services, w.stolen) && w.now < w.revokedAt || w.lostSeries[epoch.Series]
	return t
}

// meddle resubmits a transaction, looks it up or gives up on it, from any client.
func (w *world) meddle(t *transaction) {
	c := pick(w.dice, w.clients...)
	if w.loading && len(t.Ops) > 0 && !t.hostile {
		submit := func(t *transaction) { c.submit(t) }
		c.do(func() { pick(w.dice, submit, submit, c.lookUp, c.lookUp, c.giveUp)(t) })
	}
}

// submit returns nil if the transaction has been refused.
func (c *client) submit(t *transaction) *call { return c.submitWithin(t, 0) }

// submitWithin is submit with a [coreclient.Call.MaxWait].
func (c *client) submitWithin(t *transaction, maxWait time.Duration) *call {
	switch t.custody {
	case refused:
		return nil
	case fresh:
		t.custody = held
	default:
		t.custody = shared
	}
	m := t.Submit
	m.Again = t.custody == shared
	this := c.call(t, m, maxWait)
	if c.w.chance(c.w.impatience) {
		c.insist(t, this, c.w.between(100*ms, 4*time.Second))
	}
	return this
}

// insist gives up on a call and submits the transaction again, over and over, as a caller with a
// short deadline does. P4 is timed from the first of those calls.
func (c *client) insist(t *transaction, last *call, patience time.Duration) {
	c.later(patience, func() {
		if !slices.Contains(c.calls, last) {
			return
		}
		c.w.count(callsRepeated)
		c.cancel(last)
		m := t.Submit
		t.custody, m.Again = shared, true
		next := c.call(t, m, 0)
		next.since = last.since
		c.insist(t, next, patience)
	})
}

func (c *client) lookUp(t *transaction) { c.call(t, protocol.Submit{ID: t.ID}, 0) }

func (c *client) giveUp(t *transaction) {
	if i := slices.IndexFunc(c.calls, func(x *call) bool { return x.Submit.ID == t.ID }); i >= 0 {
		this := c.calls[i]
		c.machine.Withdraw(&this.Call)
		c.calls = slices.DeleteFunc(c.calls, func(x *call) bool { return x == this })
	}
}

func (c *client) cancel(this *call) {
	c.machine.Cancel(&this.Call)
	c.calls = slices.DeleteFunc(c.calls, func(x *call) bool { return x == this })
}

func (c *client) call(t *transaction, m protocol.Submit, maxWait time.Duration) *call {
	w, this := c.w, &call{since: c.w.now}
	w.logf("%s calls for %v: ops %d, again %v", c.name, m.ID, len(m.Ops), m.Again)
	this.Call = coreclient.Call{Submit: m, MaxWait: maxWait, Done: func(r coreclient.Result) {
		w.logf("%s is told of %v: %+v", c.name, m.ID, coreclient.Result{Outcome: r.Outcome, Why: r.Why, RetryAfter: r.RetryAfter}) // with no address in it
		c.calls = slices.DeleteFunc(c.calls, func(x *call) bool { return x == this })
		w.onWaitEnded(c.wait(this))
		switch {
		case r.Outcome != protocol.Undecided:
			w.onTold(c, t, r.Outcome)
		case m.Again || len(m.Ops) == 0:
			w.violate("refused means nothing happens", "%s was refused a lookup or resubmission of %v", c.name, t.ID)
		case t.custody == shared:
			c.later(0, func() { c.submit(t) })
		default:
			t.custody = refused
			w.onRefused(t)
		}
		if t.stepped != nil && r.Outcome != protocol.Expired {
			t.onTold(c, r.Outcome == protocol.Committed, r.Results)
		}
	}}
	c.calls = append(c.calls, this)
	c.machine.Start(c.clock(), &this.Call)
	return this
}
