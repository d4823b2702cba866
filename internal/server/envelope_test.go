package server_test

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// epoch is the last that the intruder has been offered, if any.
func (in *intruder) epoch() protocol.Epoch {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, m := range slices.Backward(in.heard) {
		if notice, ok := m.(protocol.Notice); ok && notice.Epoch != (protocol.Epoch{}) {
			return notice.Epoch
		}
	}
	return protocol.Epoch{}
}

// liveHeap is what this process holds after a collection.
func liveHeap() int {
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// One credential's share of "the payloads of transactions in flight" is at most 16 MiB, and of its sessions 64 MiB
// (journal/shares.md). A Submit with one byte of payload comes in an envelope of 8 MiB, the rest of which is
// nonsense. The session is ended for that. If the transaction had been admitted, its payload would keep the envelope.
// The control sends the same bytes in two envelopes.
//
// It is not parallel, since it weighs the heap.
func TestASubmissionHoldsNoMoreThanItIsChargedFor(t *testing.T) {
	for _, together := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, apart", true: "in one envelope"}[together], func(t *testing.T) {
			g := found(t)
			for i, m := range g.members {
				m.profile.Server.VoteDeadline = config.MaxVoteDeadline
				g.start(i)
			}
			authority := must(config.LoadAuthority(g.Authority()))
			for i := range g.members { // a service that is slow to vote
				g.intrude(must(authority.Service("yard")), i)
			}
			g.awaitServing(0, 1, 2)
			client := g.intrude(must(authority.Client("greedy")), 0)
			g.await("an epoch", func() bool { return client.epoch() != protocol.Epoch{} })
			nonsense, before := make([]byte, transport.MaxMessage-200), liveHeap()

			n := 0
			for began := time.Now(); time.Since(began) < 3*time.Second && n < 60; n++ {
				m := protocol.Submit{Nonce: protocol.Nonce{byte(n)}, Ops: []protocol.Op{{Service: "yard", Payload: []byte{1}}}}
				m.ID = protocol.Mint(client.epoch(), m.Nonce, m.Ops)
				session := client.sessions.Load()
				if together {
					var e wire.Encoder
					e.Add(m)
					client.send(append(e.Finish(nil), nonsense...))
				} else {
					client.say(m)
					client.send(nonsense)
				}
				for client.sessions.Load() == session && time.Since(began) < patience {
					time.Sleep(time.Millisecond)
				}
			}
			grown, inFlight := liveHeap()-before, g.status(0).InFlight
			t.Logf("%d transactions of one byte were sent, %d are in flight, and the heap grew by %d MiB", n, inFlight, grown>>20)
			if grown > (16+64)<<20 {
				t.Errorf("%d transactions of one byte hold %d MiB of the acceptor's memory", inFlight, grown>>20)
			}
		})
	}
}
