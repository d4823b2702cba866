package restore

import (
	"os"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/knownbug"
)

// Every acceptor goes back to before a commit, so its abort is presumed until an operator forces it.
func TestAForcedCommitIsListedOrLeavesAGap(t *testing.T) {
	knownbug.Fails(t, "keys-34001")
	w := newWorld(t, 0, "yard")
	vessel := newEmbedded(w)
	stop, stopYard := w.serve("vessel", vessel), w.serve("yard", newEmbedded(w))
	restore := w.copyOf(vessel, &stop)
	tx := must(w.desk.Begin(w.ctx, keelwright.Op{Service: "vessel"}, keelwright.Op{Service: "yard"}))
	copies := map[string]string{}
	for _, a := range w.cluster.Issuer.Acceptors {
		dir := must(config.Load(w.cluster.Machine(a))).Server.Dir
		copies[dir] = w.TempDir()
		check(os.CopyFS(copies[dir], os.DirFS(dir)))
	}
	check(w.desk.Submit(w.ctx, tx))
	must(w.desk.Await(w.ctx, tx.ID(), "vessel", "yard"))
	stop()
	stopYard()
	for _, a := range w.cluster.Acceptors {
		a.Kill()
	}
	for dir, copied := range copies {
		check(os.RemoveAll(dir))
		check(os.Rename(copied, dir))
	}
	for _, a := range w.cluster.Issuer.Acceptors {
		check(w.cluster.StartAcceptor(a.ID))
	}
	w.eventually("the commit can be forced", func() bool {
		_, ok := w.keelwright("force", tx.ID().String(), "--commit")
		return ok
	})
	restore()
	if r := w.lost(); r.Complete && len(r.Lost) == 0 {
		t.Errorf("%v is lost, and the list is %+v", tx.ID(), r)
	}
}
