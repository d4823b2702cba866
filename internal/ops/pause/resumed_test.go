package pause_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/pause"
)

// A transfer gets round the pause by way of acceptor 2, which the operator cannot reach, and no stamp shows it.
func TestAPauseHasNotHeldIfAResumedAcceptorForgetsACommit(t *testing.T) {
	for name, c := range map[string]struct {
		commits   bool
		restarted []string
		why       string
	}{
		"control":                            {},
		"the services run on":                {commits: true, why: "applied a commit"},
		"one restarts, and loses its count":  {commits: true, restarted: accounts[:1], why: "applied a commit"},
		"all restart, and lose their counts": {commits: true, restarted: accounts, why: "started, stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t)
			onlyTwo := b.cutOff(func(a int) bool { return a != 2 })
			client := must(keelwright.Dial(onlyTwo, b.cluster.ClientProfile("stray"), quiet))
			defer client.Close()
			err := pause.RunResumed(b.cutOff(func(a int) bool { return a == 2 }), b.admin, accounts, func() {
				for done := !c.commits; !done && b.ctx.Err() == nil; {
					_, err := client.Exec(b.ctx, transfer(1), keelwright.ReadYourWrites())
					done = err == nil
				}
				time.Sleep(time.Second) // for an acceptor that the commit did not need to accept it too
				for _, name := range c.restarted {
					b.branches[name].service.Close()
					b.serve(name, b.branches[name])
				}
			})
			if (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
				t.Errorf("the pause gave %v, want %q", err, c.why)
			}
		})
	}
}
