package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A replica cannot answer for a part while another is preparing it, or while its own connection to
// the store is broken. Its session looks healthy all the same.
func TestEveryReplicaIsAskedBeforeATransactionWaitsForItsService(t *testing.T) {
	w := newWorld(3)
	w.holds = []filter{{kinds: []string{"Vote"}}}
	for i := range 8 { // the id picks the replica that is asked first
		m := protocol.Submit{Nonce: protocol.Nonce{byte(i)}, Ops: []protocol.Op{{Service: "port"}, {Service: "vessel"}}}
		m.ID = protocol.Mint(w.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
		w.names[m.ID] = fmt.Sprint("t", i)
		w.call(m)
	}
	w.run(0)
	if held := len(w.process("vessel").store.memory.held); held != 8 {
		t.Fatalf("%d transactions hold locks", held)
	}

	for _, name := range []string{"A", "B", "C", "client"} {
		w.crash(w.process(name))
	}
	w.held, w.holds = nil, []filter{{to: []string{"replica"}, kinds: []string{"Inquiry"}}}
	replica := w.add("replica", w.process("port").who)
	replica.store = &store{owner: replica}
	for _, name := range []string{"replica", "B", "C"} {
		w.start(w.process(name))
	}
	w.run(5 * time.Second)
	if held := len(w.process("vessel").store.memory.held); held > 0 {
		t.Errorf("%d transactions still hold locks", held)
	}
}

// The same, but every acceptor is back, and they have presumed the aborts.
func TestEveryReplicaIsAskedBeforeAPresumedAbortWaitsForItsService(t *testing.T) {
	w := newWorld(3)
	w.holds = []filter{{kinds: []string{"Vote"}}}
	for i := range 8 {
		m := protocol.Submit{Nonce: protocol.Nonce{byte(i)}, Ops: []protocol.Op{{Service: "port"}, {Service: "vessel"}}}
		m.ID = protocol.Mint(w.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
		w.names[m.ID] = fmt.Sprint("t", i)
		w.call(m)
	}
	w.run(0)
	for _, name := range []string{"A", "B", "C", "client", "port", "vessel"} {
		w.crash(w.process(name))
	}
	w.held, w.holds = nil, []filter{{to: []string{"replica"}, kinds: []string{"Inquiry", "Question"}}}
	for _, name := range []string{"A", "B", "C"} {
		w.start(w.process(name))
	}
	w.run(10 * time.Second)

	replica := w.add("replica", w.process("port").who)
	replica.store = &store{owner: replica}
	for _, name := range []string{"replica", "port", "vessel"} {
		w.start(w.process(name))
	}
	w.run(5 * time.Second)
	if held := len(w.process("vessel").store.memory.held); held > 0 {
		t.Errorf("%d transactions still hold locks", held)
	}
}

// Likewise for the witness of an abort from before a replacement.
func TestEveryReplicaIsAskedBeforeALookupWaitsForAWitness(t *testing.T) {
	t.Parallel()
	for _, order := range [][]string{{"replica", "port"}, {"port", "replica"}} {
		r := startRig(t, rigSetup{spare: true})
		r.abortAfterAReplacement()
		replica := r.add("replica", r.process("port").who)
		replica.store = &store{owner: replica}
		r.delay("replica", "Inquiry Question")
		r.up(order...)
		r.up("client")
		r.run(5 * time.Second)
		r.lookUp()
		r.requireAbortTold()
	}
}

// Every disk loses t1's commit. One of port's replicas has heard of it, and cannot apply it yet. The store shows only a part that is held.
func TestACommitThatOnlyOneReplicaRemembersOutlastsEveryDisksLastWrites(t *testing.T) {
	withControl(t, "there is no other replica", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		port := r.process("port")
		port.store.cannotFinish = true
		r.backUp()
		r.delay("vessel", "Decision")
		r.submit("A")
		r.require("client is told t1 committed")
		r.down("vessel", "client")
		r.isolate("port")
		r.loseEveryLastWrite()
		r.run(10 * time.Second)

		if !isControl {
			replica := r.add("replica", port.who)
			replica.store = &store{owner: replica, memory: port.store.memory.clone()}
			r.up("replica")
		}
		r.heal()
		r.up("vessel")
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// Both parts are held when t1 aborts, and every disk loses that. One of port's processes has heard, and its store has
// yet to discard the part. A commit, on the ground that every part is held, would be applied at vessel alone.
func TestAnAbortThatIsBeingObeyedOutlastsEveryDisksLastWrites(t *testing.T) {
	t.Parallel()
	for _, asked := range []string{"port", "replica"} {
		t.Run(asked+" is asked", func(t *testing.T) {
			r := startRig(t, rigSetup{})
			port := r.process("port")
			port.store.cannotFinish = true
			r.backUp()
			r.delay("A B C", "Vote DirectVote Report")
			r.delay("vessel client", "Decision Accepted")
			id := r.submit("A")
			r.run(4 * time.Second)
			r.down("vessel", "client")
			r.lose()
			if asked == "replica" {
				replica := r.add("replica", port.who)
				replica.store = &store{owner: replica, memory: port.store.memory.clone()}
				r.delay("port", "Inquiry")
			}
			r.loseEveryLastWrite()
			r.delay("A B C", "Vote Retraction") // port's retraction may be late
			if r.up("vessel"); asked == "replica" {
				r.up("replica")
			}

			part, answering := protocol.Part{ID: id, Service: "port"}, r.process(asked).store
			for before, end := answering.memory.records[part].Register, r.now+5*time.Second; answering.memory.records[part].Register == before; r.run(10 * time.Millisecond) {
				if r.now > end {
					t.Fatalf("the set-up did not lead to a ballot, but to %q", r.lines)
				}
			}
			r.run(200 * time.Millisecond)
			port.store.cannotFinish = false
			port.store.Finish(part, protocol.Aborted)
			answering.memory.held = nil // replicas have one store
			r.run(5 * time.Second)
			r.requireOneOutcome()
			r.require("port discards t1", "vessel discards t1")
		})
	}
}

// The same, but port's store fails to discard the part for a while. Its only process stays in reach.
func TestAnAbortThatAStoreHasFailedToObeyOutlastsEveryDisksLastWrites(t *testing.T) {
	withControl(t, "the store obeys at once", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		port := r.process("port")
		port.store.failsToFinish = !isControl
		r.backUp()
		r.delay("A B C", "Vote Report")
		r.delay("vessel", "Decision")
		r.submit("A")
		r.run(4 * time.Second)
		r.require("client is told t1 aborted (port timeout)")
		r.loseEveryLastWrite()
		r.run(5 * time.Second)
		port.store.failsToFinish = false
		r.run(5 * time.Second)
		r.require("port discards t1")
		r.requireOneOutcome()
	})
}

// The same, but port's store takes ten seconds, and only its other replica is asked about the part.
func TestAnAbortThatASlowReplicaIsObeyingOutlastsEveryDisksLastWrites(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	port := r.process("port")
	port.store.cannotFinish = true
	r.backUp()
	r.delay("A B C", "Vote DirectVote Report")
	r.delay("vessel client", "Decision Accepted")
	id := r.submit("A")
	r.run(4 * time.Second)
	r.down("vessel", "client")
	r.lose()
	replica := r.add("replica", port.who)
	replica.store = &store{owner: replica, memory: port.store.memory.clone()}
	r.loseEveryLastWrite()
	r.delay("port", "Inquiry")
	r.up("vessel", "replica")
	r.run(10 * time.Second)

	r.require("vessel discards t1") // which has not waited for port's store
	port.store.cannotFinish = false
	port.store.Finish(protocol.Part{ID: id, Service: "port"}, protocol.Aborted)
	r.run(5 * time.Second)
	r.requireOneOutcome()
}

func TestWorkAvoidsASlowReplicaUntilItRecoversOrIsTheOnlyOne(t *testing.T) {
	t.Parallel()
	w := newWorld(3)
	replica := w.add("replica", w.process("port").who)
	replica.store = &store{owner: replica}
	w.start(replica)
	w.run(time.Second)

	booked := 0
	shareOfReplica := func(bookings int, delay time.Duration) float64 {
		got := 0
		for range bookings / 10 {
			w.holds = []filter{{to: []string{"replica"}, kinds: []string{"Prepare"}}}
			for range 10 {
				booked++
				m := protocol.Submit{Nonce: protocol.Nonce{byte(booked), byte(booked >> 8)}, Ops: []protocol.Op{{Service: "port"}, {Service: "vessel"}}}
				m.ID = protocol.Mint(w.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
				w.call(m)
			}
			w.run(delay)
			got += len(w.held)
			w.queue, w.held, w.holds = w.held, nil, nil
			w.run(time.Millisecond)
		}
		return float64(got) / float64(bookings)
	}
	const slow = 50 * time.Millisecond
	if share := shareOfReplica(200, 2*time.Millisecond); share < 0.35 { // the control
		t.Fatalf("a quick replica got %.2f of the work", share)
	}
	shareOfReplica(100, slow)
	if share := shareOfReplica(200, slow); share > 0.01 {
		t.Errorf("a slow replica still got %.2f of the work", share)
	}
	shareOfReplica(5000, 0)
	if share := shareOfReplica(200, 2*time.Millisecond); share < 0.35 {
		t.Errorf("once it had recovered, it got %.2f of the work", share)
	}
	shareOfReplica(300, slow)
	w.crash(w.process("port"))
	if share := shareOfReplica(20, slow); share < 1 {
		t.Errorf("as the only replica, it got %.2f of the work", share)
	}
}
