package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// fastClock is an acceptor whose clock has jumped ahead.
type fastClock struct {
	*acceptor.Acceptor
	log *log
	by  time.Duration
}

func (a fastClock) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	a.Acceptor.Receive(now+a.by, from, m)
}

func (a fastClock) Tick(now protocol.Time) protocol.Time {
	a.Synced(now+a.by, a.log.sync())
	return a.Acceptor.Tick(now+a.by) - a.by
}

// "Clocks may be wrong and may jump", and "an outcome can be looked up for at least the cluster's retention".
func TestOneAcceptorsClockCannotShortenTheRetention(t *testing.T) {
	withControl(t, "the clock does not jump", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.submit("A")
		r.require("client is told t1 committed")
		r.run(30 * time.Second)
		c := r.process("C")
		c.machine, c.log = fastClock{c.acceptor(), c.log, map[bool]time.Duration{false: rigRetention}[isControl]}, nil
		r.run(2 * time.Second)
		if r.lookUp(); r.saw("client is told t1 expired") {
			t.Errorf("the retention is %v, and A says expired after 32 s", rigRetention)
		}
	})
}
