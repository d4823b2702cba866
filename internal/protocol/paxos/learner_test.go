package paxos

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestALearnerNeedsAMajorityOfItsGroupForOneValue(t *testing.T) {
	var (
		l             Learner
		ours, another protocol.GroupID = 0, 1
	)
	for i, step := range []struct {
		from    protocol.AcceptorID
		outcome protocol.Outcome
		chosen  bool
	}{
		{ours.Acceptor(0), protocol.Committed, false},
		{ours.Acceptor(0), protocol.Committed, false},
		{another.Acceptor(1), protocol.Committed, false},
		{ours.Acceptor(1), protocol.Aborted, false},
		{ours.Acceptor(2), protocol.Committed, true},
	} {
		if got := l.Add(step.from, protocol.Accepted{Outcome: step.outcome}, 3); got != step.chosen {
			t.Errorf("after step %d, chosen is %v", i, got)
		}
	}
}
