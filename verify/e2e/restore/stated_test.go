package restore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/shard"
)

func testStatedKeys(t *testing.T) {
	const retried, repaired, unkeyed, known = 0, 1, 2, 3
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	key := func(n int) string { return fmt.Sprint(n, strings.Repeat("/", keelwright.MaxKeyBytes-1)) }
	tea := keelwright.Fingerprint([]byte("tea"))
	book := func(n int, request keelwright.TxOption) (keelwright.Result, error) {
		opts := []keelwright.TxOption{keelwright.ReadYourWrites()}
		if n != unkeyed {
			opts = append(opts, keelwright.Key("vessel", key(n)), request)
		}
		return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: fmt.Append(nil, "order-", n)}}, opts...)
	}
	var parts []loss.Part
	for n := range known + 1 {
		parts = append(parts, loss.Part{ID: must(book(n, tea)).ID, Services: []string{"vessel"}})
	}
	parts[known].Client, parts[known].Key, parts[known].KeyService = "desk", []byte(key(known)), "vessel"
	restore()
	w.list(parts...)
	vessel.seen.Clear()

	for n := range known {
		_, err := w.repair(parts[n].ID, n)
		if _, ran := vessel.seen.Load(fmt.Sprint("order-", n)); ran || !errors.Is(err, keelwright.ErrAborted) || !strings.Contains(err.Error(), "/unkeyed to the repair_key") {
			t.Errorf("a repair of order %d that states nothing ended with %v, and its handler ran: %t", n, err, ran)
		}
	}
	id := parts[repaired].ID
	if _, err := w.repairWith(repaired, keelwright.RepairKeyed("vessel", id, "billing", key(repaired))); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("a repair that states a key of a service with no part ended with %v", err)
	}
	for _, bad := range []string{"/", "/none", "/unkeyed/", "/keyed/vessel", "/keyed/vessel/", "/keyed//k", "/keyed/no name/k", "/keyed/vessel/x" + key(0), "/keyed/vessel/" + loss.RepairKey(id)} {
		if _, err := w.repairWith(repaired, keelwright.Key("vessel", loss.RepairKey(id)+bad)); !errors.Is(err, keelwright.ErrInvalid) {
			t.Errorf("a repair that states %q ended with %v", bad, err)
		}
	}

	if _, err := book(retried, tea); !isHeld(err) {
		t.Errorf("the retry of an order whose key no list has ended with %v", err)
	}
	w.freeKeys("vessel")
	must(book(retried, tea))
	if _, err := w.repairWith(retried, keelwright.RepairKeyed("vessel", parts[retried].ID, "vessel", key(retried))); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("the repair of an order that has committed again ended with %v", err)
	}
	must(w.repairWith(repaired, keelwright.RepairKeyed("vessel", id, "vessel", key(repaired)), tea))
	if r, err := book(repaired, keelwright.Fingerprint([]byte("coffee"))); !errors.Is(err, keelwright.ErrKeyReused) {
		t.Errorf("another request with a stated key ended with %+v, %v", r, err)
	}
	for _, n := range []int{unkeyed, known} { // an entry that has its key keeps it, whatever is stated
		must(w.repairWith(n, keelwright.RepairUnkeyed("vessel", parts[n].ID)))
	}
	for _, n := range []int{repaired, known} {
		if r, err := book(n, tea); err != nil || !r.Repeated || r.ID != parts[n].ID {
			t.Errorf("a retry of the repaired order %d ended with %+v, %v", n, r, err)
		}
	}
	for n, part := range parts {
		if r, err := w.repair(part.ID, n); n != retried && (err != nil || !r.Repeated) || vessel.count(n) != 1 {
			t.Errorf("one more repair of order %d ended with %+v, %v, and the vessel has it %d times", n, r, err, vessel.count(n))
		}
	}
}

// Both services are restored, so the key's own store calls it free.
func testStatedKeysOfAnotherService(t *testing.T) {
	const retried, repaired, unchecked = 0, 1, 3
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
		ref := fmt.Sprint("order-", n)
		return w.desk.Run(w.ctx, func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "vessel", []byte(ref))
			return err
		}, keelwright.Key("yard", ref), keelwright.ReadYourWrites())
	}
	var parts []loss.Part
	for n := range repaired + 1 {
		parts = append(parts, loss.Part{ID: must(book(n)).ID, Services: []string{"vessel", "yard"}})
	}
	last := loss.Part{ID: must(w.book(unchecked)).ID, Services: []string{"vessel", "billing"}}
	restoreVessel()
	stopYard()
	restoreYard()
	w.acceptLossOf("yard", yard)
	w.list(append(parts, last)...)
	repair := func(n int) (keelwright.Result, error) {
		return w.repairWith(n, keelwright.RepairKeyed("vessel", parts[n].ID, "yard", fmt.Sprint("order-", n)))
	}

	w.freeKeys("yard")
	w.freeKeys("vessel") // which may have lost the copy
	must(book(retried))
	if _, err := repair(retried); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("the repair of an order that has committed again ended with %v", err)
	}
	must(repair(repaired))
	if r, err := book(repaired); !errors.Is(err, keelwright.ErrLost) || r.ID != parts[repaired].ID {
		t.Errorf("the retry of a repaired order ended with %+v, %v", r, err)
	}

	// Billing has no doubt that this key is free. So the retry comes to the vessel as one does that looked for copies just before the repair.
	must(w.repairWith(unchecked, keelwright.RepairKeyed("vessel", last.ID, "billing", "late")))
	if _, err := w.repairWith(unchecked, keelwright.Key("billing", "late")); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("a retry that had seen no copy ended with %v", err)
	}
	for _, n := range []int{retried, repaired, unchecked} {
		if vessel.count(n) != 1 {
			t.Errorf("the vessel has order %d %d times", n, vessel.count(n))
		}
	}
}

// The work is at the restored shard, and each key is at either. The statement names only the service.
func testStatedKeysOfShards(t *testing.T) {
	const second = "vessel.shard-1"
	w, sharded := newWorld(t, 0, second), keelwright.WithShards(1)
	first := newEmbedded(w)
	stop := w.serve("vessel", first, sharded)
	w.serve(second, newEmbedded(w))
	w.dial(shard.Mover)
	w.asMover("shard", "add", second)
	restore := w.copyOf(first, &stop, sharded)
	do := func(ref string, key keelwright.TxOption) (keelwright.Result, error) {
		return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", By: ref, Payload: []byte(ref)}}, key, keelwright.Fingerprint([]byte(ref)), keelwright.ReadYourWrites())
	}
	ids, apart := map[string]keelwright.ID{}, 0
	var parts []loss.Part
	for n := range 32 {
		ref := fmt.Sprint("order-", n)
		id := must(do(ref, keelwright.Key("vessel", "key of "+ref))).ID
		if here, _ := first.db.Count("vessel", ref); here == 1 { // only its owner answers
			part := loss.Part{ID: id, Services: []string{"vessel"}}
			if out, _ := w.keelwright("key", "desk", "key of "+ref, "--json"); strings.Contains(out, second) {
				part.Services, apart = append(part.Services, second), apart+1
			}
			ids[ref], parts = id, append(parts, part)
		}
	}
	if apart == 0 || apart == len(parts) {
		t.Fatalf("of %d lost orders, %d have their keys at the other shard", len(parts), apart)
	}
	restore()
	w.asMover("shard", "repair", "vessel", "--shards", "2")
	w.list(parts...)
	for ref, id := range ids {
		must(do(ref, keelwright.RepairKeyed("vessel", id, "vessel", "key of "+ref)))
		if r, err := do(ref, keelwright.Key("vessel", "key of "+ref)); err != nil || !r.Repeated || r.ID != id || must(first.db.Count("vessel", ref)) != 1 {
			t.Errorf("a retry of the repaired %s ended with %+v, %v", ref, r, err)
		}
	}
}
