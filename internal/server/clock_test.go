package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

const year = 365 * 24 * 60 * 60

func TestWallClocksDoNotMatter(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	h := g.book(2)
	var skew atomic.Int64

	// The control: no certificate is valid before 1970, so these clocks are really the ones read.
	skew.Store(-time.Now().Unix() - year)
	if client, err := keelwright.Dial(withSkew(g.within(time.Second), &skew), g.Client()); err == nil {
		client.Close()
		t.Fatal("a client connected in 1969")
	}

	skew.Store(500 * year)
	g.members[0].skew.Store(-time.Now().Unix() + 60) // its battery is flat
	g.members[1].skew.Store(5000 * year)
	g.members[2].skew.Store(-20 * year)
	g.book(2)
	for i, m := range g.members { // and now with new sessions
		m.stop()
		g.start(i)
		g.awaitServing(i)
	}
	check(g.client.Close())
	g.client = must(keelwright.Dial(withSkew(g.within(settleLimit), &skew), g.Client()))
	g.recall(h) // an hour's retention has not passed
	g.book(2)
}
