package acceptor

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// BenchmarkMeasures is all that is counted for a commit of eight services that has a sync to itself.
func BenchmarkMeasures(b *testing.B) {
	a, svc, c := New(Config{Size: 1}, nil, nil), &service{}, &coordination{parts: make([]part, 8)}
	for b.Loop() {
		a.now = rand.N(16 * time.Millisecond)
		for range c.parts {
			svc.measureVote(a.now)
		}
		a.measures.Sync.add(a.now / 4)
		a.announcer.measureDecision(c, protocol.Committed, protocol.Why{})
	}
}

// BenchmarkStatus is the turn that a scrape takes, with 400 services and 1,000 transactions in flight.
func BenchmarkStatus(b *testing.B) {
	a := New(Config{Size: 1}, nil, nil)
	for i := range 400 {
		a.peers.service(fmt.Sprint("service-", i))
	}
	for i := range 1000 {
		a.underWay.Set(&coordination{}, protocol.Time(i))
	}
	for b.Loop() {
		a.Status()
	}
}
