package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/storage/wal"
)

// drainTime is generous: the point is that nothing stays for ever.
const drainTime = 60 * time.Second

// demandDraining heals everything and stops the load. Then no trace of the earlier acts may stay
// in any acceptor's memory, archive or log, or in any store's fence.
func (w *world) demandDraining() {
	w.loading = false
	w.healEverything()
	if len(w.hostiles) > 0 {
		w.revoke()
	}
	written := map[*acceptor]uint64{}
	for _, a := range w.staying() {
		written[a] = a.boot.Log.Last()
	}
	epochs := slices.SortedFunc(maps.Keys(w.closings), func(a, b protocol.Epoch) int {
		x, y := protocol.ID{Epoch: a}.Bytes(), protocol.ID{Epoch: b}.Bytes()
		return slices.Compare(x[:], y[:])
	})
	// A hostile peer names epochs that do not exist.
	epochs = slices.DeleteFunc(epochs, func(e protocol.Epoch) bool { return !w.closings[e].exists })
	for deadline := w.now + drainTime; ; w.runFor(250 * ms) {
		left := w.leftOver(epochs, written)
		if left == "" {
			w.count(runsDrained)
			return
		}
		if w.now > deadline {
			w.violate("state drains", "%s", left)
		}
	}
}

// staying is the acceptors that are not to be retired.
func (w *world) staying() []*acceptor {
	return w.acceptors[slices.Index(w.acceptors, w.groups[w.retirements].members[0]):]
}

func (w *world) leftOver(epochs []protocol.Epoch, written map[*acceptor]uint64) string {
	if waits := w.waits(w.now); len(waits) > 0 {
		return waits[0].String()
	}
	for _, c := range w.clients {
		if c.queries > 0 {
			return c.name + " still waits for a service to answer about a commit or a key"
		}
	}
	for _, g := range w.groups[:w.retirements] {
		if !g.switchedOff {
			return fmt.Sprintf("group %d has not retired", g.id)
		}
	}
	for _, a := range w.staying() {
		for _, e := range epochs {
			if w.known.Successor(e.Series.Group(), protocol.Retired) != a.group.id {
				continue
			}
			if view := a.boot.Acceptor.Inspect(protocol.ID{Epoch: e}); view.Outcome != protocol.Expired {
				return fmt.Sprintf("%s has not dropped epoch %v, which is %s", a.name, e, view.Epoch)
			}
			if a.archive.has(e) {
				return fmt.Sprintf("%s still has the list of dropped epoch %v", a.name, e)
			}
		}
		if n := a.boot.Acceptor.Status().InFlight; n > 0 {
			return fmt.Sprintf("%s still coordinates %d transactions", a.name, n)
		}
	}
	for _, s := range w.stores {
		for _, t := range w.transactions {
			if slices.ContainsFunc(s.services, func(name string) bool {
				// A hostile service can claim to have settled before the store has saved its floor, and a restore undoes floors.
				return s.fence[protocol.Part{ID: t.ID, Service: name}] && !(t.exposed && name == w.stolen) && !s.mayHaveLost(t)
			}) {
				return fmt.Sprintf("the fence of %v still has %v", s.services, t.ID)
			}
		}
		for _, p := range s.replicas {
			if !p.machine.Idle() {
				return p.name + " still waits for an outcome"
			}
		}
	}
	for _, a := range w.staying() {
		if first := a.firstRecord(); first <= written[a] {
			return fmt.Sprintf("the log of %s still starts at record %d", a.name, first)
		}
	}
	return ""
}

// firstRecord is where a restart would begin to replay.
func (a *acceptor) firstRecord() (first uint64) {
	fs := a.fs.clone()
	fs.watcher = unwatched{}
	_, err := wal.Open(fs, logDir, a.logOptions(), func(index uint64, _ []byte) error {
		if first == 0 {
			first = index
		}
		return nil
	})
	must(err)
	return first
}
