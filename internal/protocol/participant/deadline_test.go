package participant

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// interruptRecorder is a store whose handlers never return.
type interruptRecorder struct {
	syncCounter
	interrupted bool
}

func (s *interruptRecorder) Interrupt(protocol.Part) { s.interrupted = true }

// A veto waits for two syncs. But however slow those are, a slow service has its two seconds.
func TestAHandlerIsStoppedInTimeForItsVeto(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ sync, least, most time.Duration }{
		{ms, 4000 * ms, 4500 * ms}, // the control, which is left to any vote deadline
		{1000 * ms, 2000 * ms, 3000 * ms},
		{20_000 * ms, 2100 * ms, 2500 * ms},
	} {
		store := &interruptRecorder{}
		p := New(3, store, store, nil)
		p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
		p.Receive(0, 1, protocol.Notice{Version: 1, Serving: true})
		p.Reviewed(0, nil, false) // so it syncs, again and again
		p.Tick(0)
		now, syncEnds := protocol.Time(0), c.sync
		for p.Receive(0, 1, protocol.Prepare{Op: protocol.Op{Service: "yard"}}); !store.interrupted && now < 10*time.Second; p.Tick(now) {
			if now += ms; now == syncEnds {
				p.Synced(now)
				p.Reviewed(now, nil, false)
				syncEnds += c.sync
			}
		}
		if now < c.least || now > c.most {
			t.Errorf("with syncs of %v, the handler was stopped after %v", c.sync, now)
		}
	}
}
