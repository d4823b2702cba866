package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// core-17004.
func TestAFullPeerIsNotSentItsBacklogOverAndOver(t *testing.T) {
	const messages, size = 40, 1000
	for _, loss := range []float64{0, 0.05} {
		for _, lane := range []string{"urgent", "lazy", "bulk"} {
			t.Run(fmt.Sprint(lane, "/", loss), func(t *testing.T) {
				n, account := connected(t, 1, netfault.Conditions{Loss: loss}), &transport.Account{Paused: true}
				n.listener.Charge(n.listener.peer, account)
				sent, arrived := 0, 0
				n.dialer.onPacket = func(packet []byte) { sent += len(packet) }
				n.listener.onMessage = func(msg []byte) { arrived += len(msg) }
				for range messages {
					map[string]func(transport.Peer, []byte){"urgent": n.dialer.Send, "lazy": n.dialer.SendLazy, "bulk": n.dialer.SendBulk}[lane](n.dialer.peer, make([]byte, size))
				}
				n.dialer.flushAt = n.now
				n.run(time.Second)
				if t.Log(sent); sent > 10*messages*size || n.dialer.suspicions > 0 {
					t.Errorf("a backlog of %d bytes caused %d in a second, and %d suspicions", messages*size, sent, n.dialer.suspicions)
				}
				account.Paused = false
				n.await(t, "the backlog, now that there is room", 50*ms, func() bool { return arrived == messages*size })
			})
		}
	}
}

// A peer that is behind takes a little in each turn, and is then full again. It also has much to say.
func TestAPeerThatIsFullAgainAndAgainIsKeptBusyAndSentLittleMore(t *testing.T) {
	const messages, size, perTurn = 2000, 1000, 10
	n, account := connected(t, 1, netfault.Conditions{Loss: 0.05}), new(transport.Account)
	n.listener.Charge(n.listener.peer, account)
	sent, arrived, turns := 0, 0, 0
	n.dialer.onPacket = func(packet []byte) { sent += len(packet) }
	n.listener.onMessage = func([]byte) { arrived++; account.Paused = arrived >= (turns+4)*perTurn }
	for range messages {
		n.dialer.send(make([]byte, size))
	}
	for ; arrived < messages && turns < 2*messages/perTurn; turns++ {
		account.Paused = arrived >= (turns+4)*perTurn
		n.listener.send([]byte{1})
		n.run(10 * ms)
	}
	if t.Log(sent, turns); turns > messages/perTurn || sent > 10*messages*size {
		t.Errorf("it took %d turns of %d, and %d bytes for %d", turns, messages/perTurn, sent, messages*size)
	}
}
