package restore

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
)

// undoneTwice has an order of three services undone, and then takes some back to their backups again. The vessel keeps its key.
func undoneTwice(t *testing.T, again ...string) (w *world, id keelwright.ID, book func() (keelwright.Result, error)) {
	names := []string{"vessel", "yard", "customs"}
	w = newWorld(t, 0, names[1:]...)
	var ops []keelwright.Op
	restore := map[string]func(){}
	for _, name := range names {
		b := newEmbedded(w)
		stop := w.serve(name, b)
		var copies []func()
		for range 2 {
			copies = append(copies, b.backUp(nil, func(copy func()) {
				stop()
				copy()
				stop = w.serve(name, b)
			}))
		}
		restore[name] = func() {
			stop()
			copies[0]()
			copies = copies[1:]
			stop, _ = w.acceptLossOf(name, b)
		}
		ops = append(ops, keelwright.Op{Service: name, Payload: []byte(refOf(1))})
	}
	book = func() (keelwright.Result, error) {
		return w.desk.Exec(w.ctx, ops, keelwright.Key("vessel", refOf(1)), keelwright.ReadYourWrites())
	}
	id = must(book()).ID
	for _, name := range names {
		restore[name]()
	}
	if r := w.lost("--settle-all", "--as", "undone"); r.Undone != 1 {
		t.Fatalf("the first list is %+v", r)
	}
	for _, name := range again {
		restore[name]()
	}
	return w, id, book
}

// The control is TestARepairThatASecondRestoreUndoesIsListedAgain, in which nothing was undone.
func TestOneServiceThatHasUndoneAnOrderStopsItsRepair(t *testing.T) {
	w, id, book := undoneTwice(t, "vessel", "yard")
	for _, name := range []string{"yard", "vessel"} {
		if r := w.lostOf(name); r.Undone != 1 || len(r.Lost) > 0 {
			t.Errorf("the list of %s is %+v", name, r)
		}
		if _, err := w.desk.Exec(w.ctx, []keelwright.Op{{Service: name}}, keelwright.Repair(name, id)); !errors.Is(err, keelwright.ErrAborted) {
			t.Errorf("the repair at %s ended with %v", name, err)
		}
	}
	if r, err := book(); err != nil || r.Repeated {
		t.Errorf("the order was sent again, and gave %+v and %v", r, err)
	}
}

func TestAnUndoneOrderStaysUndoneThoughEveryServiceIsRestoredAgain(t *testing.T) {
	knownbug.Fails(t, "fix-33001")
	w, _, _ := undoneTwice(t, "vessel", "yard", "customs")
	if r := w.lost(); len(r.Lost) > 0 {
		t.Errorf("the list is %+v", r)
	}
}
