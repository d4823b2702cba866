//go:build unix

package upgrade

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

// checkNames upgrades and restarts a service while one acceptor after another is away. It never
// meets all three.
func checkNames(t *testing.T, old, current build) {
	f := newFleetWith(t, nil)
	f.init(old)
	for _, name := range []string{"acceptor-0", "acceptor-1", "acceptor-2", "embedded-0"} {
		f.start(name, old, false)
	}
	client, err := keelwright.Dial(t.Context(), f.Client())
	must(t, err)
	defer client.Close()
	awaitCommit := func(when string) {
		f.await("a commit "+when, func(ctx context.Context) error {
			_, err := client.Commit(ctx, order.Order{Ref: when}.Ops([]string{"embedded"})...)
			return err
		})
	}
	awaitCommit("before the upgrade")
	for i, name := range acceptors {
		must(t, f.processes["embedded-0"].Stop())
		must(t, f.processes[name].Stop())
		delete(f.processes, name)
		if i > 0 {
			f.start(acceptors[i-1], current, false)
		}
		f.start("embedded-0", current, false)
		awaitCommit("without " + name)
	}
}
