package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAClientFromBeforeShardsGetsEveryReplyButAFirstShards(t *testing.T) {
	const service, client = firstOfCrowd, firstOfCrowd + 1
	for _, old := range []bool{false, true} {
		for _, flags := range []byte{0, protocol.FirstShardFlag} {
			b, who := newBench(), protocol.Identity{Role: protocol.RoleClient, BeforeShards: old}
			watch := &relayWatch{Network: b.net}
			var shortcut *Shortcut
			b.net, b.cfg.OnShortcut = watch, func(_ string, sc *Shortcut) { shortcut = sc }
			b.Connected(b.now, service, protocol.Identity{Role: protocol.RoleParticipant, Holder: "yard", Services: []string{"yard"}})
			b.Connected(b.now, client, who)
			b.Receive(b.now, service, protocol.Response{Service: "yard", To: client, Body: []byte{flags}})
			passed := watch.to == client || shortcut.PassesResponse(service, &who, "yard")
			if passed == (old && flags != 0) {
				t.Errorf("whether a reply with the flags %d reaches %+v is %t", flags, who, passed)
			}
		}
	}
}
