package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/cluster"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A client uses [protocol.Client] as the SDK does, and in every way that the SDK allows.
type client struct {
	*process
	machine *protocol.Client
	epochs  []protocol.Epoch
	calls   []*call
}

type call struct {
	protocol.Call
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
	c.process = w.addProcess(c, cluster.RoleClient, fmt.Sprint("client-", len(w.clients)), nil)
	w.clients = append(w.clients, c)
}

func (c *client) start() {
	n := node.New(c.transport())
	c.machine = protocol.NewClient(c.w.size, n, func(open []protocol.Epoch) { c.epochs = open })
	c.begin(n, c.machine, c.w.profile())
}

func (c *client) stepped()   {}
func (c *client) stop()      { c.epochs, c.calls = nil, nil }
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
	var m protocol.Submit
	for _, service := range shuffled(w.dice, w.services)[:1+w.rand.IntN(min(3, len(w.services)))] {
		payload := make([]byte, 1) // the key to lock
		if w.chance(0.02) {
			payload = make([]byte, 3*transport.MaxUnfragmented)
		}
		payload[0] = byte(w.rand.IntN(w.keys))
		m.Ops = append(m.Ops, protocol.Op{Service: service, Payload: payload})
	}
	_, _ = w.Read(m.Nonce[:])
	m.ID = protocol.Mint(pick(w.dice, c.epochs...), m.Nonce, m.Ops)
	t := w.onMint(m)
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

// meddle resubmits a transaction, looks it up or gives up on it, from any client.
func (w *world) meddle(t *transaction) {
	c := pick(w.dice, w.clients...)
	if w.loading {
		c.do(func() { pick(w.dice, c.submit, c.submit, c.lookUp, c.lookUp, c.giveUp)(t) })
	}
}

func (c *client) submit(t *transaction) {
	switch t.custody {
	case refused:
		return
	case fresh:
		t.custody = held
	default:
		t.custody = shared
	}
	m := t.Submit
	m.Again = t.custody == shared
	c.call(t, m)
}

func (c *client) lookUp(t *transaction) { c.call(t, protocol.Submit{ID: t.ID}) }

func (c *client) giveUp(t *transaction) {
	if i := slices.IndexFunc(c.calls, func(x *call) bool { return x.Submit.ID == t.ID }); i >= 0 {
		c.machine.Cancel(&c.calls[i].Call)
		c.calls = slices.Delete(c.calls, i, i+1)
	}
}

func (c *client) call(t *transaction, m protocol.Submit) {
	w, this := c.w, &call{since: c.w.now}
	w.logf("%s calls for %v: ops %d, again %v", c.name, m.ID, len(m.Ops), m.Again)
	this.Call = protocol.Call{Submit: m, Done: func(r protocol.Result) {
		w.logf("%s is told of %v: %+v", c.name, m.ID, r)
		c.calls = slices.DeleteFunc(c.calls, func(x *call) bool { return x == this })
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
	}}
	c.calls = append(c.calls, this)
	c.machine.Start(c.clock(), &this.Call)
}
