package pause_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/pause"
)

// A transfer gets round the pause by way of acceptor 2, which the operator cannot reach. Of the other two, it needed
// only the one that is resumed, so neither's stamp shows it. The service restarts, and remembers no more than its store.
func TestAPauseHasNotHeldIfAResumedAcceptorForgetsACommit(t *testing.T) {
	for name, c := range map[string]struct {
		cutBefore, cutMeanwhile bool
		why                     string
	}{
		"control":                      {},
		"the third is cut off at once": {true, true, "acceptors [2] did not answer"},
		"it is cut off for a while":    {false, true, "acceptor 2 restarted, or heard nothing"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t)
			onlyTwo := b.cutOff(func(a int) bool { return a != 2 })
			client := must(keelwright.Dial(onlyTwo, b.cluster.ClientProfile("stray"), quiet))
			defer client.Close()
			var cut atomic.Bool
			cut.Store(c.cutBefore)
			operator := b.cutOff(func(a int) bool { return a == 2 && cut.Load() })
			err := pause.RunResumed(operator, b.admin, []string{"yard"}, func() {
				cut.Store(c.cutMeanwhile)
				for done := !c.cutMeanwhile; !done && b.ctx.Err() == nil; {
					_, err := client.Exec(b.ctx, transfer(1), keelwright.ReadYourWrites())
					done = err == nil
				}
				cut.Store(c.cutBefore)
				b.branches["yard"].service.Close()
				b.serve("yard", b.branches["yard"])
			}, 0, 1)
			if (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
				t.Errorf("the pause gave %v, want %q", err, c.why)
			}
		})
	}
}
