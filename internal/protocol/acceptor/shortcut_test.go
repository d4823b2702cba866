package acceptor

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A relayWatch notes where the last call or reply was passed on to.
type relayWatch struct {
	protocol.Network
	to protocol.Peer
}

func (w *relayWatch) Send(to protocol.Peer, m protocol.Message) {
	response, isResponse := m.(protocol.Response)
	if _, isRequest := m.(protocol.Request); isRequest || isResponse && response.Why == nil {
		w.to = to
	}
}

func TestAShortcutPassesOnlyWhatTheStateMachineWouldAndToTheSamePlace(t *testing.T) {
	const firstClient = firstOfCrowd + 10
	clients := []protocol.Identity{
		{Role: protocol.RoleClient}, {Role: protocol.RoleClient, Services: []string{"vessel"}},
		{Role: protocol.RoleClient, LookupsOnly: true}, {Role: protocol.RoleParticipant, Services: []string{"vessel"}},
	}
	taken := 0
	for seed := range uint64(200) {
		b, r := newBench(), rand.New(rand.NewPCG(seed, 0))
		var latest *Shortcut
		watch := &relayWatch{Network: b.net}
		b.net, b.cfg.OnShortcut = watch, func(service string, sc *Shortcut) {
			if service == "yard" {
				latest = sc
			}
		}
		for i, who := range clients {
			b.Connected(b.now, firstClient+protocol.Peer(i), who)
		}
		relayed := func(from protocol.Peer, m protocol.Message) protocol.Peer {
			watch.to = 0
			b.Receive(b.now, from, m)
			return watch.to
		}
		for turn := range uint32(60) {
			p, now := firstOfCrowd+protocol.Peer(r.IntN(1+int(seed%3))), b.now+time.Duration(r.IntN(300))*time.Millisecond
			switch n := r.IntN(12); {
			case b.peers.sessions[p] == nil:
				b.Connected(now, p, protocol.Identity{Role: protocol.RoleParticipant, Holder: "yard", Services: []string{"yard"}})
			case n == 0:
				b.Disconnected(now, p)
			case n == 1:
				b.Receive(now, p, protocol.Leaving{})
			case n < 4:
				b.Suspected(now, p, r.IntN(3) == 0)
			case n < 6:
				b.Receive(now, p, protocol.Introduce{Replica: protocol.Replica(p)})
			case n < 8: // another store may take the name
				store := r.Uint64N(2)
				b.Receive(now, p, protocol.Claim{Store: protocol.StoreID(7 + store), Generation: store, Confirmed: true})
			default:
				mark := protocol.StoreMark{Writer: protocol.MarkSeries(uint64(p)), Count: turn + 1, State: protocol.Serving * protocol.MarkState(r.IntN(2))}
				b.Receive(now, p, protocol.Post{Version: turn + 1, Check: 1, Own: mark, Failing: r.IntN(3) == 0})
			}
			for i, who := range clients {
				client := firstClient + protocol.Peer(i)
				call := protocol.Request{Service: "yard", Replica: protocol.Replica(firstOfCrowd) + protocol.Replica(r.IntN(5)), Affinity: uint16(r.Uint32())}
				if to := latest.Request(&who, &call); to != 0 {
					if taken++; relayed(client, call) != to {
						t.Fatalf("seed %d, turn %d: the shortcut sends a call to %d, and the state machine to %d", seed, turn, to, watch.to)
					}
				}
				for from := firstOfCrowd; from < firstClient+4; from++ {
					if latest.PassesResponse(from, &who, "yard") && relayed(from, protocol.Response{Service: "yard", To: client}) != client {
						t.Fatalf("seed %d, turn %d: only the shortcut passes a reply from %d to %+v", seed, turn, from, who)
					}
				}
			}
		}
	}
	if taken < 1000 {
		t.Errorf("only %d calls had a shortcut", taken)
	}
}
