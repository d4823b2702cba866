package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

func TestAClosingSpoilsAPauseOnlyWithACommitThatWeHadMissed(t *testing.T) {
	e := &epoch{Instances: paxos.NewInstances(nil), name: protocol.Epoch{Number: 1}}
	lg := &ledger{env: new(env), epochs: map[protocol.Epoch]*epoch{e.name: e}}
	accepted, learned, missed := protocol.Digest{1}, protocol.Digest{2}, protocol.Digest{3}
	e.Accept(accepted, protocol.Proposal{Votes: protocol.Votes{Services: []string{"yard"}}})
	e.Learn(learned, protocol.Committed, protocol.Why{})
	for _, c := range []struct {
		list protocol.List
		want uint64
	}{
		{protocol.List{Services: []string{"yard"}, Committed: []protocol.Digest{accepted, learned}}, 0},
		{protocol.List{Services: []string{"port"}, Committed: []protocol.Digest{missed}}, 0},
		{protocol.List{Services: []string{"port", "yard.shard-1"}, Committed: []protocol.Digest{accepted, missed}}, 1},
	} {
		lg.pauses.all = []pause{{PauseOrder: protocol.PauseOrder{Services: []string{"yard"}}}}
		if lg.countForPauses(protocol.Close2a{Epoch: e.name, List: c.list}); lg.pauses.all[0].Commits != c.want {
			t.Errorf("%+v counted as %d commits, want %d", c.list, lg.pauses.all[0].Commits, c.want)
		}
	}
}
