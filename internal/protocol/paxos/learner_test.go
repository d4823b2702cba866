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

func TestALearnerCountsByTheSizeThatTheAcceptorsGive(t *testing.T) {
	var l Learner
	m := protocol.Accepted{Outcome: protocol.Committed, Size: 3}
	if l.Add(0, m, 1) {
		t.Error("its profile says that the group is of one, and it believes one acceptor of three")
	}
	if !l.Add(1, m, 1) {
		t.Error("it does not believe two of three")
	}
}
