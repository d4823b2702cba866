package restore

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

func TestARestoredStoreIsRepairedToWholeBooks(t *testing.T) {
	for name, newBooks := range map[string]func(*world) books{
		"embedded":     func(w *world) books { return newEmbedded(w) },
		"postgres":     func(w *world) books { return newSQL(w, localdb.Postgres, false) },
		"reservations": func(w *world) books { return newSQL(w, localdb.Postgres, true) },
		"mysql":        func(w *world) books { return newSQL(w, localdb.MySQL, false) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			w.restoreAndRepair(newBooks(w))
		})
	}
}

// loseBookings restores the vessel under load, and returns once the load has ended.
func (w *world) loseBookings(vessel books, meanwhile func()) (l *load, stop func(), word keelwright.Option) {
	stop, l = w.serve("vessel", vessel), w.beginLoad()
	w.awaitMore(l, 30)
	restore := vessel.backUp(l, func(copy func()) {
		stop()
		copy()
		stop = w.serve("vessel", vessel)
	})
	w.awaitMore(l, 90)
	stop()
	restore()
	meanwhile()
	stop, word = w.acceptLoss(vessel)
	w.awaitMore(l, 30)
	l.stop()
	return l, stop, word
}

// wantListed compares the list with the books. The desk has the number of each.
func (w *world) wantListed(r report, l *load, vessel books) {
	w.Helper()
	var listed, lacking []int
	for _, part := range r.Lost {
		listed = append(listed, l.committed[part.ID])
	}
	for _, n := range l.committed {
		if vessel.count(n) == 0 {
			lacking = append(lacking, n)
		}
	}
	slices.Sort(listed)
	if slices.Sort(lacking); !slices.Equal(listed, lacking) || len(listed) < 60 {
		w.Fatalf("the list has %v, and the vessel lacks %v", listed, lacking)
	}
}

func (w *world) restoreAndRepair(vessel books) {
	began := time.Now()
	l, stop, word := w.loseBookings(vessel, func() {})
	w.awaitWarning(true)

	// A retry is not applied again, even before anything has been listed.
	retried := 0
	for id, n := range l.committed {
		if n%3 == 0 || vessel.count(n) > 0 {
			continue
		}
		r, err := w.book(n)
		if err == nil && r.Repeated { // the store has applied it since we looked
			continue
		} else if retried++; !names(r, err, id) {
			w.Fatalf("a retry of the lost order %d ended with %v, %v", n, r.ID, err)
		}
		if retried == 1 {
			w.wantKey(n, "lost it in a restore", id.String())
			again := []keelwright.Op{{Service: "billing", Payload: fmt.Append(nil, "order-", n)}}
			if r, err := w.dial("kiosk").Exec(w.ctx, again, keelwright.Key("vessel", fmt.Sprint("order-", n))); !errors.Is(err, keelwright.ErrUnknown) || r.ID == id {
				w.Fatalf("a client of another name was told %v, %v", r.ID, err)
			}
			if _, err := w.repair(id, n); !errors.Is(err, keelwright.ErrAborted) {
				w.Fatalf("the repair of a part that has not been listed ended with %v", err)
			}
		}
	}
	if retried < 30 {
		w.Fatalf("only %d keys were lost", retried)
	}

	r := w.lost()
	w.wantListed(r, l, vessel)
	if !r.Complete {
		w.Fatalf("the list is not complete: %+v", r.Unknown)
	}
	for _, part := range r.Lost {
		n, key := l.committed[part.ID], ""
		if n%3 != 0 {
			key = fmt.Sprint("order-", n)
		}
		if part.Client != "desk" || part.Key != key || !slices.Equal(part.Others, []string{"billing"}) || part.Time.Before(began.Add(-time.Minute)) || part.Time.After(time.Now()) {
			w.Errorf("order %d is listed as %+v", n, part)
		}
	}

	// The list and the warning outlast a restart, with the generation still set.
	stop()
	stop = w.serve("vessel", vessel, word)
	w.awaitWarning(true)
	w.wantListed(w.lost(), l, vessel)

	settled, first, rest := r.Lost[0], r.Lost[1], r.Lost[1:]
	for id, n := range l.committed {
		if vessel.count(n) > 0 {
			if _, err := w.repair(id, n); !errors.Is(err, keelwright.ErrAborted) {
				w.Fatalf("the repair of a part that was never lost ended with %v", err)
			} else if out, ok := w.keelwright("lost", "vessel", "--settle", id.String()); ok || !strings.Contains(out, "not on the list") {
				w.Fatalf("settling it gave: %s", out)
			}
			break
		}
	}
	whole := []keelwright.Op{{Service: "vessel", Payload: []byte("order-0")}, {Service: "billing", Payload: []byte("order-0")}}
	if _, err := w.desk.Exec(w.ctx, whole, keelwright.Repair("vessel", first.ID)); !errors.Is(err, keelwright.ErrAborted) {
		w.Fatalf("a repair that repeats the whole booking ended with %v", err)
	}
	if after := w.lost("--settle", settled.ID.String()); after.Settled != 1 || len(after.Lost) != len(rest) {
		w.Fatalf("after one was settled the list is %+v", after)
	}
	if r, err := w.repair(settled.ID, l.committed[settled.ID]); err != nil || !r.Repeated {
		w.Fatalf("the repair of a part that was settled ended with %+v, %v", r, err)
	}

	// Three repairers race, and the service restarts under them.
	var repairers sync.WaitGroup
	var done atomic.Int64
	for range 3 {
		repairers.Go(func() {
			for _, part := range rest {
				for w.ctx.Err() == nil {
					if _, err := w.repair(part.ID, l.committed[part.ID]); err == nil {
						break
					}
					time.Sleep(20 * time.Millisecond)
				}
				done.Add(1)
			}
		})
	}
	w.eventually("repairs are under way", func() bool { return done.Load() > 10 })
	stop()
	w.serve("vessel", vessel)
	repairers.Wait()

	w.awaitWarning(false)
	if out, ok := w.keelwright("key", "desk", first.RepairKey); !ok || !strings.Contains(out, "Outcome: committed.") {
		w.Errorf("of a repair that has committed, `keelwright key` said: %s", out)
	}
	if after := w.lost(); !after.Complete || len(after.Lost) > 0 || after.Repaired != len(rest) {
		w.Fatalf("after the repairs the list is %+v", after)
	}
	for _, part := range rest {
		n := l.committed[part.ID]
		if _, err := w.desk.Await(w.ctx, part.ID, "vessel"); err != nil {
			w.Errorf("awaiting the repaired order %d: %v", n, err)
		} else if n%3 == 0 {
			continue
		}
		if r, err := w.book(n); err != nil || !r.Repeated || r.ID != part.ID || string(r.Values["vessel"]) != fmt.Sprint("order-", n) {
			w.Errorf("a retry of the repaired order %d ended with %+v, %v", n, r, err)
		}
	}
	numbers := slices.Collect(maps.Values(l.committed))
	for n := range l.begun {
		want := 0
		if slices.Contains(numbers, n) {
			want = 1
		}
		if got := w.billing.count(n); got != want {
			w.Errorf("billing has order %d %d times, and should have it %d times", n, got, want)
		}
		if n == l.committed[settled.ID] {
			want = 0
		}
		if got := vessel.count(n); got != want {
			w.Errorf("the vessel has order %d %d times, and should have it %d times", n, got, want)
		}
	}
}

func (w *world) wantKey(n int, texts ...string) {
	w.Helper()
	out, _ := w.keelwright("key", "desk", fmt.Sprint("order-", n))
	for _, text := range texts {
		if !strings.Contains(out, text) {
			w.Errorf("`keelwright key` does not say %q of order %d: %s", text, n, out)
		}
	}
}

func TestAListSaysFromWhenItCannotKnow(t *testing.T) {
	w := newWorld(t, time.Second)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := vessel.backUp(nil, func(copy func()) {
		stop()
		copy()
		stop = w.serve("vessel", vessel)
	})
	id, booked := must(w.book(1)).ID, time.Now()
	w.eventually("the acceptors forget the booking", func() bool { return must(w.desk.Lookup(w.ctx, id)) == keelwright.Expired })
	w.wantKey(1, "Outcome: committed", id.String()) // its key outlasts its outcome
	stop()
	restore()
	w.acceptLoss(vessel)

	r := w.lost()
	if listed := len(r.Lost) == 1; !listed && (r.Complete || len(r.Unknown) != 1 || r.Unknown[0].To.Before(booked)) {
		t.Fatalf("a booking of %v is lost, and the list is %+v", booked, r)
	}
	w.awaitWarning(true)
	if _, err := w.book(1); !errors.Is(err, keelwright.ErrLost) || w.billing.count(1) != 1 {
		t.Errorf("its retry ended with %v, and billing has it %d times", err, w.billing.count(1))
	}
	if after := w.lost("--settle-all"); !r.Complete && len(after.KeysHeld) != 1 {
		t.Errorf("settling a gap has freed the keys: %+v", after)
	}
	w.lost("--free-keys")
	w.awaitWarning(false)
	if _, err := w.book(1); !errors.Is(err, keelwright.ErrUnknown) || w.billing.count(1) != 1 {
		t.Errorf("with the keys freed, its retry ended with %v, and billing has it %d times", err, w.billing.count(1))
	}
	must(w.book(4))
	if after := w.lost(); after.Complete && !r.Complete || len(after.Unknown) > 0 {
		t.Errorf("once its gap has been settled, the list is %+v", after)
	}
}

func TestAListIsCompleteThoughAcceptorsHaveCrashed(t *testing.T) {
	for name, crashed := range map[string]int{"one": 1, "all": 3} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			vessel := newEmbedded(w)
			l, _, _ := w.loseBookings(vessel, func() {
				for _, a := range w.cluster.Acceptors[:crashed] {
					a.Kill()
				}
				for _, a := range w.cluster.Issuer.Acceptors[:crashed] {
					check(w.cluster.StartAcceptor(a.ID))
				}
			})
			r := w.lost()
			if w.wantListed(r, l, vessel); !r.Complete {
				t.Errorf("the list is not complete: %+v", r.Unknown)
			}
		})
	}
}

func TestKeySaysWhetherAKeyHasCommitted(t *testing.T) {
	w := newWorld(t, 0)
	stop := w.serve("vessel", newEmbedded(w))
	ops := []keelwright.Op{{Service: "vessel", Payload: []byte("a secret result")}}
	id := must(w.desk.Exec(w.ctx, ops, keelwright.Key("vessel", "order-1"), keelwright.ReadYourWrites())).ID
	must(w.dial("kiosk").Exec(w.ctx, ops, keelwright.Key("vessel", "order-2"), keelwright.ReadYourWrites()))

	w.wantKey(1, "Outcome: committed.", id.String())
	w.wantKey(2, "Outcome: committed by another client", "kiosk")
	w.wantKey(4, "Outcome: not committed")
	if r, err := w.book(4); err != nil || r.Repeated {
		t.Errorf("a key that had been looked up gave %+v, %v", r, err)
	}
	if out, ok := w.keelwright("key", "desk", "order-1", "--json"); !ok || strings.Contains(out, "secret") {
		t.Errorf("it said: %s", out)
	}
	if out, ok := w.keelwright("lost", "vessel"); !ok || !strings.Contains(out, "has not been restored") {
		t.Errorf("of a store that was never restored, lost said: %s", out)
	}
	stop()
	w.wantKey(1, "Outcome: unknown", "vessel is not connected")
	if out, ok := w.keelwright("revoke", "service/vessel", "--authority", w.cluster.Authority()); !ok {
		t.Fatal(out)
	}
	w.wantKey(1, "Outcome: unknown")
	if out, ok := w.keelwright("key", "desk", "order-1", "--without", "vessel"); !ok || !strings.Contains(out, "not committed") {
		t.Errorf("without the revoked service, it said: %s", out)
	}
}

// The control is TestAListIsCompleteThoughAcceptorsHaveCrashed.
func TestAListIsNotCompleteIfItsGroupHasLostEveryDiskSinceTheCopy(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop, l := w.serve("vessel", vessel), w.beginLoad()
	restore := vessel.backUp(l, func(copy func()) {
		stop()
		copy()
		stop = w.serve("vessel", vessel)
	})
	w.awaitMore(l, 30)
	l.stop()
	stop()

	for _, a := range w.cluster.Acceptors {
		a.Kill()
	}
	lostAt := time.Now()
	for _, a := range w.cluster.Issuer.Acceptors {
		profile := w.cluster.Machine(a)
		check(os.RemoveAll(must(config.Load(profile)).Server.Dir))
		if out, ok := w.keelwright("rejoin", "--profile", profile, "--authority", w.cluster.Authority()); !ok {
			w.Fatal(out)
		}
	}
	for _, a := range w.cluster.Issuer.Acceptors {
		check(w.cluster.StartAcceptor(a.ID))
	}
	stop = w.serve("vessel", vessel)
	kiosk := w.dial("kiosk") // the desk may still take an id from a series that was lost, and that is never decided
	w.eventually("a booking commits", func() bool {
		_, err := kiosk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: []byte("order-9999")}}, keelwright.ReadYourWrites())
		return err == nil
	})
	stop()
	restore()
	w.acceptLoss(vessel)

	if r := w.lost(); r.Complete || len(r.Unknown) != 1 || !r.Unknown[0].From.IsZero() || r.Unknown[0].To.Before(lostAt) {
		w.Fatalf("the disks were lost at %v, and the list is %+v", lostAt, r)
	}
}
