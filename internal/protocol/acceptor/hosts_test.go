package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

func TestAFullHostStillAdmitsItsOtherServicesAndOtherClients(t *testing.T) {
	a := New(Config{Size: 3}, nil, nil)
	connect := func(services ...string) {
		a.peers.host(&session{Identity: protocol.Identity{Services: services}, account: new(account)})
	}
	connect("a", "b", "c", "idle")
	flooded, idle, c := a.peers.services["a"], a.peers.services["idle"], &coordination{payer: new(account)}
	for range flow.RestingPerService {
		for _, name := range []string{"a", "b", "c"} {
			if svc := a.peers.services[name]; svc.hostAdmits(0, *c.payer.partOf(svc)) {
				a.admission.awaitVote(c, &part{service: svc})
			}
		}
	}
	if got := idle.host.Total; got != flow.RestingPerHost {
		t.Errorf("%d parts were let in, want %d", got, flow.RestingPerHost)
	}
	if !idle.hostAdmits(0, 0) || !flooded.hostAdmits(0, 0) {
		t.Error("the flood shuts out another service or another client")
	}
	if connect("a"); flooded.host != nil || idle.host.Total != flow.RestingPerHost-flooded.limit.Total {
		t.Error("a service that has moved out still counts against its old host")
	}
}
