package service

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// New work that arrives during a search for expired work must not put the next search off by a whole lease.
// That takes an unlucky moment, which the test finds only by chance.
func TestNewWorkDoesNotLengthenTheLeaseOfOlderWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for round := range 20_000 {
			h := &Host{p: new(Participant), table: steps.NewTable(1, steps.NewHolder[api.Work]), origin: time.Now()}
			h.leaseTimer = time.AfterFunc(protocol.Never, h.expire)
			enter := func(name byte) *steps.Call[*openWork] {
				call, _, _ := h.enter(steps.Key{Name: steps.Name{name}}, 1, 0, steps.Route{})
				return call
			}
			older := enter(0).Work.Context()
			time.Sleep(steps.Lease - leaseCheckInterval)
			var racing sync.WaitGroup
			var entering, searched atomic.Bool
			racing.Go(func() {
				for entering.Store(true); !searched.Load(); runtime.Gosched() {
					enter(1)
				}
			})
			for !entering.Load() {
				runtime.Gosched()
			}
			h.expire()
			searched.Store(true)
			racing.Wait()
			time.Sleep(2 * leaseCheckInterval)
			synctest.Wait()
			if h.leaseTimer.Stop(); older.Err() == nil {
				t.Fatalf("in round %d, work outlived its lease", round)
			}
		}
	})
}
