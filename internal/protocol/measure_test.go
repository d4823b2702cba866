package protocol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkMeasures is all that is counted for a commit of eight services that has a sync to itself.
func BenchmarkMeasures(b *testing.B) {
	a, svc, c := NewAcceptor(AcceptorConfig{Size: 1}, nil, nil), &service{}, &coordination{parts: make([]part, 8)}
	for b.Loop() {
		a.now = rand.N(16 * time.Millisecond)
		for range c.parts {
			svc.measureVote(a.now)
		}
		a.measures.Sync.add(a.now / 4)
		a.measureDecision(c, Committed, Why{})
	}
}

// BenchmarkStatus is the turn that a scrape takes, with 400 services and 1,000 transactions in flight.
func BenchmarkStatus(b *testing.B) {
	a := NewAcceptor(AcceptorConfig{Size: 1}, nil, nil)
	for i := range 400 {
		a.service(fmt.Sprint("service-", i))
	}
	for i := range 1000 {
		a.coordinations.set(&coordination{}, Time(i))
	}
	for b.Loop() {
		a.Status()
	}
}
