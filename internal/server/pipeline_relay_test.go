package server

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// The pipeline's machine echoes, so whatever reaches it comes back to its sender.
func TestShardsRelayACallThemselvesUnlessItsLinkIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, all, _ := startPipeline(t)
		client, service := all[1], all[2]
		yard := protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}}
		acceptor.New(acceptor.Config{Size: 1, Rand: rand.New(rand.NewPCG(1, 1)), OnShortcut: p.shortcuts.publish}, new(testLink), nil).Connected(0, service.peer, yard)
		service.Turn(func(now time.Duration) { service.shard.Connected(now, service.peer, yard) })
		client.Turn(func(now time.Duration) {
			client.shard.Connected(now, client.peer, protocol.Identity{Role: protocol.RoleClient, Holder: "client/desk"})
		})
		all.settle()
		expect := func(from *testLink, m protocol.Message, to *testLink, want protocol.Message) {
			t.Helper()
			client.sent, service.sent = nil, nil
			from.Turn(func(now time.Duration) { from.shard.Receive(now, from.peer, m) })
			if all.settle(); len(client.sent)+len(service.sent) != 1 || !reflect.DeepEqual(to.sent, []output{{to.peer, want}}) {
				t.Errorf("after %+v, the client was sent %+v and the service %+v", m, client.sent, service.sent)
			}
		}
		call := protocol.Request{Tag: 7, Service: "yard", Client: "client/somebody-else"}
		expect(client, call, service, protocol.Request{Tag: 7, Service: "yard", Client: "client/desk", From: client.peer})
		expect(service, protocol.Response{Tag: 7, Service: "yard", To: client.peer, Why: new(protocol.Why)}, client, protocol.Response{Tag: 7, Service: "yard"})

		service.behind = time.Second
		service.Turn(func(now time.Duration) { service.shard.measure(now, service.peer) })
		expect(client, call, client, call)
	})
}
