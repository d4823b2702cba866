package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/loss"
)

// Two services that share a server are restored together, so neither has a key or its copy.
func TestARepairDoesNotDoubleARetryThatNoCopyStopped(t *testing.T) {
	w := newWorld(t, 0, "yard")
	vessel, yard := newEmbedded(w), newEmbedded(w)
	stopVessel, stopYard := w.serve("vessel", vessel), w.serve("yard", yard)
	restoreVessel := w.copyOf(vessel, &stopVessel)
	restoreYard := yard.backUp(nil, func(copy func()) {
		stopYard()
		copy()
		stopYard = w.serve("yard", yard)
	})
	book := func(n int) (keelwright.Result, error) {
		ref := fmt.Append(nil, "order-", n)
		return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: ref}, {Service: "yard", Payload: ref}}, keelwright.Key("yard", string(ref)), keelwright.ReadYourWrites())
	}
	retried, repaired := must(book(1)).ID, must(book(2)).ID
	restoreVessel()
	stopYard()
	restoreYard()
	w.acceptLossOf("yard", yard)

	if _, err := book(1); !isHeld(err) {
		t.Errorf("with no list, a retry ended with %v", err)
	}
	w.freeKeys("yard")
	w.freeKeys("vessel") // which may have lost the copy
	must(book(1))
	w.lost()
	if _, err := w.repair(retried, 1); !errors.Is(err, keelwright.ErrAborted) || vessel.count(1) != 1 {
		t.Errorf("the repair of an order that has committed again ended with %v, and the vessel has it %d times", err, vessel.count(1))
	}
	must(w.repair(repaired, 2))
	if _, err := book(2); !errors.Is(err, keelwright.ErrLost) || vessel.count(2) != 1 {
		t.Errorf("the retry of an order that has been repaired ended with %v, and the vessel has it %d times", err, vessel.count(2))
	}
}

func TestARepairedKeyKnowsItsRequest(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	// These two have no other service, and so no copy of their keys.
	ways := []func(request string) (keelwright.Result, error){
		func(request string) (keelwright.Result, error) {
			return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: []byte(request)}}, keelwright.Key("vessel", "order-0"))
		},
		func(request string) (keelwright.Result, error) {
			return w.desk.Run(w.ctx, func(ctx context.Context) error {
				_, err := keelwright.Step(ctx, "vessel", []byte(request))
				return err
			}, keelwright.Key("vessel", "order-1"), keelwright.Fingerprint([]byte(request)))
		},
	}
	ids := []keelwright.ID{must(ways[0]("tea")).ID, must(ways[1]("tea")).ID}
	must(w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", "\xff")))
	restore()
	if out, ok := w.keelwright("lost", "", "--settle-all"); ok {
		t.Fatalf("an empty name settled every service: %s", out)
	}
	w.wantKey(0, "Outcome: unknown", "keelwright lost vessel")
	if out, _ := w.keelwright("lost", "vessel", "--json"); !strings.Contains(out, `"/w=="`) {
		t.Errorf("a key that is not text cannot be read from the list: %s", out)
	}
	w.wantKey(0, "Outcome: committed", ids[0].String())
	w.wantKey(2, "Outcome: not committed")
	for n, book := range ways {
		must(w.repair(ids[n], n))
		if r, err := book("tea"); err != nil || !r.Repeated || r.ID != ids[n] {
			t.Errorf("a retry of order %d ended with %+v, %v", n, r, err)
		}
		if r, err := book("coffee"); !errors.Is(err, keelwright.ErrKeyReused) {
			t.Errorf("another request with the key of order %d ended with %+v, %v", n, r, err)
		}
	}
}

func TestALostKeyThatNoAcceptorKnows(t *testing.T) {
	lose := func(t *testing.T) (w *world, vessel books, id keelwright.ID, book func() error) {
		w = newWorld(t, 0)
		vessel = newEmbedded(w)
		stop := w.serve("vessel", vessel)
		restore := w.copyOf(vessel, &stop)
		book = func() error {
			_, err := w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: []byte("order-1")}}, keelwright.Key("vessel", "order-1"), keelwright.ReadYourWrites())
			return err
		}
		check(book())
		for _, a := range w.cluster.Acceptors {
			a.Kill()
		}
		for _, a := range w.cluster.Issuer.Acceptors {
			check(w.cluster.StartAcceptor(a.ID))
		}
		restore()
		return w, vessel, w.lost().Lost[0].ID, book
	}
	t.Parallel()
	t.Run("is not called free", func(t *testing.T) {
		w, _, _, _ := lose(t)
		if out, _ := w.keelwright("key", "desk", "order-1"); strings.Contains(out, "not committed") {
			t.Error(out)
		}
	})
	t.Run("is applied once", func(t *testing.T) {
		w, vessel, id, book := lose(t)
		retry := book()
		if retry == nil {
			t.Error("the key has committed again")
		}
		if _, err := w.repair(id, 1); vessel.count(1) > 1 {
			t.Errorf("the retry ended with %v and the repair with %v, and the vessel has the order %d times", retry, err, vessel.count(1))
		}
		if _, err := w.repairWith(1, keelwright.RepairKeyed("vessel", id, "vessel", "order-1")); err != nil || vessel.count(1) != 1 {
			t.Errorf("the retry ended with %v and a repair with its key with %v, and the vessel has the order %d times", retry, err, vessel.count(1))
		}
		w.awaitWarning(false) // the repair has said what the key was, so the list has them all
		must(w.book(2))
		if book(); vessel.count(1) != 1 {
			t.Errorf("after one more retry the vessel has the order %d times", vessel.count(1))
		}
	})
	// These save their entries by hand, since a slow machine can let the epoch close before the crash.
	t.Run("is stated", testStatedKeys)
	t.Run("is stated at another service", testStatedKeysOfAnotherService)
	t.Run("is stated at a shard", testStatedKeysOfShards)
}

// The list is kept for good, and a key is not. With these retentions a key lasts for about a minute, by the store's own count.
func TestAListedKeyIsFreeAfterItsRetention(t *testing.T) {
	w, brief := newWorld(t, time.Second), keelwright.WithKeyRetention(time.Second)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel, brief)
	restore := w.copyOf(vessel, &stop, brief)
	book := func(key string) (keelwright.Result, error) {
		return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: []byte(key)}}, keelwright.Key("vessel", key))
	}
	// An acceptor's clock that is days behind must not free it.
	part := loss.Part{ID: must(book("old")).ID, Time: time.Now().Add(-50 * time.Hour), Client: "desk", Key: []byte("old"), KeyService: "vessel"}
	began := time.Now()
	restore()
	w.list(part)
	if r, err := book("old"); !errors.Is(err, keelwright.ErrLost) { // the store's hold on every key would not say so
		t.Fatalf("the listed key first gave %+v, %v", r, err)
	}
	for {
		r, err := book("old")
		if err == nil && !r.Repeated {
			break
		} else if !errors.Is(err, keelwright.ErrUnknown) || w.ctx.Err() != nil {
			t.Fatalf("the listed key gave %+v, %v", r, err)
		}
		time.Sleep(time.Second)
	}
	if took := time.Since(began); took < time.Minute {
		t.Errorf("the key was free after %v", took)
	}
	must(book("new")) // though no list was ever closed
}

// A replica that cannot reach the database while a loss is accepted has no reason to stop, and goes on.
func TestAReplicaThatOutlivesARestoreKnowsOfIt(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newSQL(w, localdb.Postgres, false).(*sqlBooks)
	server := vessel.server
	stop := w.serve("vessel", vessel)
	lose := func(n int, meanwhile func()) keelwright.ID {
		copied := filepath.Join(t.TempDir(), "data")
		server.Kill()
		check(exec.Command("cp", "-a", server.DataDir(), copied).Run())
		check(server.Start())
		var r keelwright.Result
		w.eventually("a booking commits", func() bool {
			var err error
			r, err = w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", fmt.Sprint("order-", n)), keelwright.ReadYourWrites())
			return err == nil
		})
		stop()
		meanwhile()
		server.Kill()
		check(os.RemoveAll(server.DataDir()))
		check(exec.Command("cp", "-a", copied, server.DataDir()).Run())
		check(server.Start())
		stop, _ = w.acceptLoss(vessel)
		return r.ID
	}
	lose(1, func() {})
	proxy := must(localdb.NewProxy(server.Address))
	t.Cleanup(func() { proxy.Close() })
	w.serve("vessel", &sqlBooks{w: w, server: &localdb.Server{Address: proxy.Address}})
	w.lost("--settle-all")
	w.awaitWarning(false)

	id := lose(2, func() {
		proxy.Redirect(localdb.Address{Kind: localdb.Postgres, Dir: t.TempDir()})
		proxy.HangUp()
	})
	stop()
	proxy.Redirect(server.Address)
	w.eventually("the other replica takes work", func() bool {
		_, err := w.book(3)
		return err == nil
	})
	if r := w.lost(); len(r.Lost) != 1 || r.Lost[0].ID != id {
		t.Fatalf("%v is lost, and the list is %+v", id, r)
	}
	w.awaitWarning(true)
}
