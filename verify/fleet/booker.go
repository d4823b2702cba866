//go:build linux

package main

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Harborline's bookings.
const (
	leastServices, mostServices = 2, 8
	serviceSkew                 = 0.9
)

var payload = make([]byte, 64)

// A booker is a client's process.
type booker struct {
	*process
	machine *client.Client
	epochs  []protocol.Epoch
	toldAt  time.Duration // of those
}

type booking struct {
	ops   []protocol.Op
	tries int
}

func (w *world) addBooker() {
	b := &booker{process: w.addProcess(pki.RoleClient, "web", "")}
	n := node.New(b.transport())
	b.machine = client.New(w.acceptors, n, func(open []protocol.Epoch) { b.epochs, b.toldAt = open, w.now })
	b.begin(n, b.machine)
	w.bookers = append(w.bookers, b)
}

// setLoad starts or stops the bookings. They come from the first fleet of clients, since a new one takes none until it has connected.
func (w *world) setLoad(on bool) {
	if w.loading == on {
		return
	}
	w.loading = on
	w.loads++
	if on {
		w.book(w.loads)
		w.runFor(time.Second)
		w.tally.reset(w.now)
	}
}

func (w *world) book(load int) {
	if load != w.loads {
		return
	}
	w.after(time.Duration(w.rand.ExpFloat64()/w.rate*float64(time.Second)), func() { w.book(load) })
	k := new(booking)
	for n := min(leastServices+w.rand.IntN(mostServices-leastServices+1), w.services); len(k.ops) < n; {
		drawn := w.rand.Float64() * w.stores[w.services-1].weight
		i, _ := slices.BinarySearchFunc(w.stores, drawn, func(s *store, x float64) int { return cmp.Compare(s.weight, x) })
		if name := w.stores[i].name; !slices.ContainsFunc(k.ops, func(op protocol.Op) bool { return op.Service == name }) {
			k.ops = append(k.ops, protocol.Op{Service: name, Payload: payload})
		}
	}
	w.waiting[k] = w.now
	w.bookers[w.rand.IntN(w.clients)].try(k)
}

// tryOnceServed waits without giving the client turns, which in a blackout would be most of a run's time.
func (b *booker) tryOnceServed(k *booking) {
	if len(b.epochs) == 0 && b.w.now < b.toldAt+flow.OutageAfter {
		b.w.after(20*ms, func() { b.tryOnceServed(k) })
	} else {
		b.try(k)
	}
}

// try submits a booking, and again for the causes for which Commit would.
func (b *booker) try(k *booking) {
	w := b.w
	var epoch protocol.Epoch
	done := func(r client.Result) {
		cause := r.Why.Cause
		again := cause == protocol.Stale || r.Outcome == protocol.Aborted && (cause == protocol.Abandoned || cause == protocol.Unreachable || cause == protocol.NoQuorum)
		if k.tries++; again && k.tries < 3 {
			b.try(k)
			return
		}
		if r.Outcome == protocol.Committed {
			w.tally.noteCommit(w.now, w.now-w.waiting[k], epoch.Series.Opener())
		} else {
			w.tally.failed[cause]++
		}
		delete(w.waiting, k)
	}
	b.later(0, func() {
		if len(b.epochs) == 0 && w.now < b.toldAt+flow.OutageAfter { // Commit waits that long for an acceptor
			w.after(20*ms, func() { b.tryOnceServed(k) })
			return
		} else if len(b.epochs) == 0 {
			done(client.Result{Why: protocol.Why{Cause: protocol.NoQuorum}})
			return
		}
		m := protocol.Submit{Ops: k.ops}
		if epoch = b.epochs[w.rand.IntN(len(b.epochs))]; w.sole {
			epoch = b.epochs[0]
		}
		binary.BigEndian.PutUint64(m.Nonce[:], w.rand.Uint64())
		m.ID = protocol.Mint(epoch, m.Nonce, m.Ops)
		b.machine.Start(b.clock(), &client.Call{Submit: m, MaxWait: flow.OutageAfter, Done: done})
	})
}
