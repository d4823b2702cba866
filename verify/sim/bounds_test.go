package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// These check what takes longer to show than a seed lasts, or shows only when nothing else is wrong.

// play fails a test if a promise is broken while f runs.
func (w *world) play(t *testing.T, f func()) {
	t.Helper()
	if broken := w.attempt(f); broken != nil {
		t.Fatal(broken)
	}
}

// footprint estimates the bytes that an acceptor's own data takes up, whatever shape that has.
func footprint(a *coreacceptor.Acceptor) (bytes int) {
	seen := map[uintptr]bool{}
	var walk func(v reflect.Value)
	walk = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Pointer:
			if !v.IsNil() && !seen[v.Pointer()] && v.Type().Elem().PkgPath() == reflect.TypeOf(a).Elem().PkgPath() {
				seen[v.Pointer()] = true
				bytes += int(v.Type().Elem().Size())
				walk(v.Elem())
			}
		case reflect.Interface:
			walk(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case reflect.Slice:
			bytes += v.Cap() * int(v.Type().Elem().Size())
			for i := range v.Len() {
				walk(v.Index(i))
			}
		case reflect.Map:
			bytes += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
			for entries := v.MapRange(); entries.Next(); {
				walk(entries.Value())
			}
		}
	}
	walk(reflect.ValueOf(a))
	return bytes
}

// peaks runs for a while, and returns the most memory and log that any acceptor had.
func (w *world) peaks(d time.Duration) (memory, log int) {
	for end := w.now + d; w.now < end; w.runFor(250 * ms) {
		for _, a := range w.acceptors {
			if a.up() {
				size := 0
				for _, f := range a.fs.files {
					size += len(f.data)
				}
				memory, log = max(memory, footprint(a.boot.Acceptor)), max(log, size)
			}
		}
	}
	return memory, log
}

// steadyLoad is a plan under which nothing but a fault can abort a transaction.
func steadyLoad(p *plan) {
	p.epochs = coreacceptor.EpochConfig{Length: 500 * ms, Transactions: 64, SubmitWindow: time.Second, LogRecords: 512}
	p.voteDeadline, p.retention, p.checkpointInterval = 3*time.Second, time.Second, 500*ms
	p.transactionGap, p.keys, p.storeCount = 30*ms, 250, 3
}

// No epoch can close while only a bare majority is there, and it may stay so for hours.
func TestMemoryAndLogStayBoundedWhileMembersAreAway(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := calmWorld(t, func(p *plan) {
				steadyLoad(p)
				p.size = size
			})
			w.play(t, func() {
				var away []*process
				for _, a := range w.acceptors[:size/2] {
					a.spared, away = false, append(away, a.process)
				}
				w.inflict(fault{name: "kill", processes: away, kill: true}, time.Hour)
				w.startLoad()
				c := w.clients[0]
				c.every(time.Second, func() { c.lookUp(w.transactions[w.rand.IntN(len(w.transactions))/2]) })
				memory, log := w.peaks(15 * time.Second)
				w.runFor(35 * time.Second)
				laterMemory, laterLog := w.peaks(10 * time.Second)
				t.Logf("memory %d and then %d bytes; log %d and then %d", memory, laterMemory, log, laterLog)
				if laterMemory > memory*3/2 || laterLog > log*3/2 || w.lastCommit < w.now-time.Second {
					t.Errorf("memory or log grew by half, or commits stopped (the last was at %v)", w.lastCommit)
				}
				w.demandDraining()
				w.checkStores()
			})
		})
	}
}

// P3 lets any transaction abort, so no seed can object when a hostile peer brings that about.
func TestAHostilePeerStopsNoOtherTransaction(t *testing.T) {
	for _, away := range []int{0, 1} {
		t.Run(fmt.Sprint(away, " away"), func(t *testing.T) {
			t.Parallel()
			w := calmWorld(t, func(p *plan) {
				steadyLoad(p)
				p.hostileClient, p.hostileService, p.sharedLocks = true, true, 1
			})
			w.play(t, func() {
				for _, a := range w.acceptors[:away] {
					a.spared = false
					w.inflict(fault{name: "kill", processes: []*process{a.process}, kill: true}, time.Hour)
				}
				w.runFor(time.Second)
				w.startLoad()
				w.runFor(10 * time.Second)
				w.demandDraining()
			})
			bystanders := 0
			for _, tx := range w.transactions {
				if tx.custody == fresh || tx.exposed || w.hostiles[1].maySubmit(tx.Submit) {
					continue
				}
				if bystanders++; tx.saved != protocol.Committed {
					t.Errorf("%v is %v", tx.ID, tx.saved)
				}
			}
			if forged := w.counters[messagesForged]; bystanders < 100 || forged < 1000 {
				t.Errorf("only %d bystanders met %d forgeries", bystanders, forged)
			}
		})
	}
}
