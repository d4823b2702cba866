package participant

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// syncCounter is a store whose jobs the test reports by hand, and a network that leads nowhere.
type syncCounter struct{ syncs int }

func (*syncCounter) Prepare(protocol.Part, []byte, protocol.Roster, uint64, *protocol.Span, string) {}
func (*syncCounter) Interrupt(protocol.Part)                                                        {}
func (*syncCounter) Finish(protocol.Part, protocol.Outcome)                                         {}
func (*syncCounter) Confirm(protocol.Part)                                                          {}

func (*syncCounter) Recover(protocol.Part, protocol.Register) {}
func (*syncCounter) Review([]protocol.Epoch)                  {}
func (s *syncCounter) Sync()                                  { s.syncs++ }
func (*syncCounter) Send(protocol.Peer, protocol.Message)     {}
func (*syncCounter) RoundTrip(protocol.Peer) time.Duration    { return time.Millisecond }
func (*syncCounter) Distance(protocol.Peer) time.Duration     { return 0 }

func (*syncCounter) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }

// Only a failed Sync stops a participant, so a store that has failed for good must be asked for one.
func TestAFailedJobIsFollowedByASync(t *testing.T) {
	part := protocol.Part{Service: "yard"}
	for name, c := range map[string]struct {
		report func(*Participant)
		syncs  int
	}{
		"a failed prepare":   {func(p *Participant) { p.Prepared(0, part, &protocol.Why{Cause: protocol.Failed}) }, 1},
		"a failed finish":    {func(p *Participant) { p.Finished(0, part, false) }, 1},
		"a failed review":    {func(p *Participant) { p.Reviewed(0, nil, false) }, 1},
		"a declined prepare": {func(p *Participant) { p.Prepared(0, part, &protocol.Why{Cause: protocol.Declined}) }, 0},
		"a finish":           {func(p *Participant) { p.Finished(0, part, true) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			store := &syncCounter{}
			p := New(3, store, store, nil)
			p.add(part, preparing)
			c.report(p)
			p.Tick(0)
			p.Synced(0)
			p.Tick(0)
			if store.syncs != c.syncs {
				t.Errorf("%d syncs, want %d", store.syncs, c.syncs)
			}
		})
	}
}
