package sim

import (
	"fmt"
	"math"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A try is one try of the SDK's Run or Exec. Unlike the SDK it may take its time, forget to release its
// work, and submit its receipts twice.
type try struct {
	stepped
	c      *client
	name   steps.Name
	whole  []protocol.Op
	left   []string // the services to call, some of them twice
	called []string
	tally  steps.Tally
	keeper string // of the key
}

func (c *client) beginTry() {
	w := c.w
	t := &try{c: c, stepped: stepped{saw: map[string][]run{}}}
	_, _ = w.Read(t.name[:])
	if w.chance(0.3) {
		for _, service := range shuffled(w.dice, w.services)[:1+w.rand.IntN(min(3, len(w.services)))] {
			t.whole = append(t.whole, protocol.Op{Service: service, Payload: t.payload()})
		}
	} else {
		for range 1 + w.rand.IntN(4) {
			t.left = append(t.left, pick(w.dice, w.services...))
		}
	}
	if w.chance(w.keyed) {
		// A key is in use for a few seconds, by all the clients.
		n := int(w.now/(16*w.transactionGap)) + w.rand.IntN(3)
		t.key, t.keeper = fmt.Sprint("k", n), w.services[n%len(w.services)]
	}
	t.next()
}

func (t *try) payload() []byte {
	if t.c.w.chance(t.c.w.sharedLocks) {
		return nil
	}
	return []byte{byte(t.c.w.rand.IntN(t.c.w.keys))}
}

func (c *client) request(o *steps.Outgoing) {
	if len(c.epochs) > 0 {
		series := pick(c.w.dice, c.epochs...).Series
		o.Via = series.OpeningAcceptor()
	}
	o.Encode(c.w.rand.Uint64() | 1)
	c.caller.Call(c.clock(), o)
}

// next makes the next one or two calls, and when there are none left, ends the try.
func (t *try) next() {
	w := t.c.w
	t.c.later(w.pause(), func() {
		switch {
		case t.tally.Failure != nil:
			t.fail()
		case len(t.left) > 0:
			running := min(len(t.left), pick(w.dice, 1, 1, 2))
			now := t.left[:running]
			t.left = t.left[running:]
			for _, service := range now {
				t.step(service, func() {
					if running--; running == 0 {
						t.next()
					}
				})
			}
		case t.key != "":
			t.reserve()
		case w.chance(w.thinking * w.strayCalls):
			t.submitAfterLateCopies()
		default:
			t.submit()
		}
	})
}

// submitAfterLateCopies arranges what chance seldom does. The services have forgotten the work, through
// time or a restart, and late copies of the calls have opened it again, just before the receipts arrive.
func (t *try) submitAfterLateCopies() {
	w, wait := t.c.w, 3*steps.Lease+100*ms
	if w.chaos && len(t.called) > 0 && w.chance(0.5) {
		w.inflict(fault{name: "kill", processes: w.storeOf(t.called[0]).processes, kill: true}, ms)
		wait = 300 * ms
	}
	t.c.later(wait, func() {
		for _, r := range t.tally.Receipts {
			t.stray(r.Service, nil)
		}
		t.c.later(100*ms, t.submit)
	})
}

// stray makes a call of which the client knows nothing.
func (t *try) stray(service string, payload []byte) {
	t.c.request(&steps.Outgoing{
		Service: service, MaxWait: steps.Lease, Request: steps.Request{Kind: steps.Step, Name: t.name, Data: payload}, Done: func(steps.Reply) {},
	})
}

func (t *try) call(kind steps.Kind, service string, data []byte, done func(steps.Reply)) {
	earlier, _ := t.tally.Find(service)
	t.called = append(t.called, service)
	t.c.request(&steps.Outgoing{
		Service: service, Replica: earlier.Replica, MaxWait: steps.Lease,
		Request: steps.Request{Kind: kind, Name: t.name, After: earlier.Opening, Data: data},
		Done: func(r steps.Reply) {
			// A hostile service may name any other, and the oracle knows only those that exist.
			r.Receipts = slices.DeleteFunc(r.Receipts, func(x steps.Receipt) bool { return x.Service != service })
			t.tally.Add(r)
			done(r)
		},
	})
}

func (t *try) step(service string, done func()) {
	w, payload := t.c.w, t.payload()
	if w.chance(w.strayCalls) {
		t.c.later(w.between(50*us, 4*steps.Lease), func() { t.stray(service, payload) })
	}
	t.call(steps.Step, service, payload, func(r steps.Reply) {
		if r.Failure == nil && len(r.Value) == 8 {
			t.saw[service] = append(t.saw[service], parseRun(r.Value))
		} else if r.Failure != nil && !r.Fatal {
			w.count(stepsDeclined)
		}
		done()
	})
}

func (t *try) reserve() {
	t.call(steps.Reserve, t.keeper, []byte(t.key), func(r steps.Reply) {
		switch {
		case r.Failure != nil || t.tally.Failure != nil:
			t.fail()
		case r.Found:
			t.release()
			t.onKeyTaken(r)
		default:
			if _, stepped := t.saw[t.keeper]; !stepped && t.whole == nil {
				t.saw[t.keeper] = nil
			}
			t.c.later(t.c.w.pause(), t.submit)
		}
	})
}

func (t *try) onKeyTaken(r steps.Reply) {
	if w := t.c.w; w.honest(t.keeper) {
		id, _, err := steps.DecodeKept(r.Value)
		if must(err); !w.byID[id].exposed {
			w.count(keysFoundTaken)
			w.tell(t.c.name, w.byID[id], protocol.Committed)
			w.onKeyCommitted(t.key, id)
		}
	}
}

func (t *try) release() {
	for _, service := range t.called {
		if where, _ := t.tally.Find(service); t.c.w.chance(0.7) {
			t.c.request(&steps.Outgoing{
				Service: service, Replica: where.Replica, MaxWait: 500 * ms, Request: steps.Request{Kind: steps.Release, Name: t.name}, Done: func(steps.Reply) {},
			})
		}
	}
}

// fail ends a try that has not committed, and asks whether an earlier one with its key has.
func (t *try) fail() {
	w := t.c.w
	if t.release(); t.key == "" || !w.honest(t.keeper) {
		return
	}
	earlier := slices.Clone(w.byKey[t.key])
	t.c.query(&steps.Outgoing{Service: t.keeper, MaxWait: math.MaxInt64, Request: steps.Request{Kind: steps.Check, Data: []byte(t.key)}}, func(r steps.Reply) {
		if r.Found {
			t.onKeyTaken(r)
		} else if r.Failure == nil {
			w.onKeyFoundFree(t.key, earlier)
		}
	})
}

// query counts its wait, which must end once everything has healed.
func (c *client) query(o *steps.Outgoing, done func(steps.Reply)) {
	c.queries++
	o.Done = func(r steps.Reply) {
		c.queries--
		done(r)
	}
	c.request(o)
}

func (t *try) submit() {
	c, w := t.c, t.c.w
	draft := steps.NewDraft(t.whole, t.name, t.tally.Summary())
	if len(draft.Services()) == 0 || len(c.epochs) == 0 || !w.loading {
		return
	}
	if _, reserved := t.tally.Find(t.keeper); reserved {
		draft.SetKey(t.keeper, t.key, steps.Record{})
	}
	var m protocol.Submit
	var err error
	m.Ops, m.Replicas, err = draft.Operations()
	must(err)
	_, _ = w.Read(m.Nonce[:])
	m.ID = m.Roster().ID(pick(w.dice, c.epochs...))

	tx, own := w.transaction(m.ID), t.stepped
	tx.Submit, tx.stepped, tx.exposed = m, &own, slices.Contains(draft.Services(), w.stolen) && w.now < w.revokedAt
	w.closing(m.ID.Epoch).exists = true
	if t.key != "" {
		w.byKey[t.key] = append(w.byKey[t.key], tx)
	}
	tx.onTold = func(c *client, committed bool, results *protocol.Results) {
		if committed {
			t.conclude(c, tx, results)
		} else if c == t.c {
			t.fail()
		}
	}
	c.submitAndMeddle(tx)
	if w.chance(w.secondIDs) {
		c.later(w.between(10*us, steps.Lease), t.submit)
	}
}

// conclude gathers the results, and waits for the services to apply their parts.
func (t *try) conclude(c *client, tx *transaction, results *protocol.Results) {
	w, id := c.w, tx.ID.Bytes()
	w.count(stepsCommitted)
	for i, op := range tx.Ops {
		rode := results != nil && results.Values[i] != ""
		if rode && i < len(t.whole) {
			w.count(resultsRode)
			w.onResult(tx, op.Service, []byte(results.Values[i]))
		}
		c.query(&steps.Outgoing{Service: op.Service, Request: steps.Request{Kind: steps.Fetch, Data: id[:]}}, func(r steps.Reply) {
			if w.onToldApplied(tx, op.Service); !rode && i < len(t.whole) {
				w.count(resultsFetched)
				w.onResult(tx, op.Service, r.Value)
			}
		})
	}
}
