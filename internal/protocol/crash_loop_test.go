package protocol_test

import (
	"fmt"
	"testing"
	"time"
)

// C dies again and again. Each restart can leave a series of unused epochs at every member.
func TestAGroupCatchesUpInFiveSecondsAfterACrashLoop(t *testing.T) {
	t.Parallel()
	for _, x := range []struct {
		members, restarts int
		life              time.Duration
	}{{6, 16, 100 * time.Millisecond}, {6, 200, 50 * time.Millisecond}, {3, 200, 50 * time.Millisecond}, {4, 30, 1600 * time.Millisecond}} {
		t.Run(fmt.Sprintf("%d members, %d lives of %v", x.members, x.restarts, x.life), func(t *testing.T) {
			t.Parallel()
			r := startRig(t, rigSetup{members: x.members})
			for range x.restarts {
				r.down("C")
				r.up("C")
				r.run(x.life)
			}
			r.submit("A")
			r.require("client is told t1 committed")
			r.run(5*time.Second - x.life)
			for _, p := range r.processes[:r.members] {
				if st := p.acceptor().Status(); st.MissingLists+st.EpochsBeforeRestart > 0 {
					t.Errorf("%s misses %d lists, and has %d epochs open from before a restart", p.name, st.MissingLists, st.EpochsBeforeRestart)
				}
			}
		})
	}
}
