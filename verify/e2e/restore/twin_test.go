package restore

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// stalledBooks run a function once, before their store is next asked for a key's copy.
type stalledBooks struct {
	*embeddedBooks
	meanwhile atomic.Pointer[func()]
}

func (b *stalledBooks) open() store { return stalledStore{b.embeddedBooks.open().(*embedded.DB), b} }

type stalledStore struct {
	*embedded.DB
	books *stalledBooks
}

func (s stalledStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if info.OnlyReadsClaims {
		if f := s.books.meanwhile.Swap(nil); f != nil {
			(*f)()
		}
	}
	return s.DB.Begin(ctx, service, info)
}

// A try finds a new key free at the restored vessel. Before the yard says whether it has a copy, a twin commits under that key.
func TestAKeyThatCommitsAfterARestoreIsNotCalledLost(t *testing.T) {
	for _, name := range []string{"the try has failed", "the try has lost its reservation"} {
		t.Run(name, func(t *testing.T) {
			w, failed := newWorld(t, 0, "yard"), name == "the try has failed"
			vessel, yard := newEmbedded(w), &stalledBooks{embeddedBooks: newEmbedded(w)}
			stop := w.serve("vessel", vessel)
			w.serve("yard", yard)
			restore := w.copyOf(vessel, &stop)
			must(w.book(2))
			restore()
			if _, err := w.book(2); !errors.Is(err, keelwright.ErrLost) {
				t.Fatalf("the retry of a key that is lost ended with %v", err)
			}

			w.freeKeys("vessel")
			ref, key, twins := []byte("order-3"), keelwright.Key("vessel", "order-3"), make(chan keelwright.ID, 1)
			twin := func() {
				if !failed {
					stop()
					stop = w.serve("vessel", vessel)
				}
				ops := []keelwright.Op{{Service: "vessel", Payload: ref}, {Service: "yard", Payload: ref}}
				twins <- must(w.desk.Exec(w.ctx, ops, key, keelwright.ReadYourWrites())).ID
			}
			var armed bool
			r, err := w.desk.Run(w.ctx, func(ctx context.Context) error {
				if _, err := keelwright.Step(ctx, "yard", ref); err != nil {
					return err
				}
				if !armed {
					armed = true
					yard.meanwhile.Store(&twin)
				}
				if failed {
					return errors.New("the caller gives up")
				}
				return nil
			}, key)
			w.eventually("the twin commits", func() bool { return len(twins) > 0 })

			// A twin that takes longer than the yard may leaves the answer unknown.
			id, repeated := <-twins, err == nil && r.Repeated
			if errors.Is(err, keelwright.ErrLost) || repeated && r.ID != id || !repeated && !errors.Is(err, keelwright.ErrUnknown) {
				t.Errorf("the twin committed as %v, and the try ended with %+v, %v", id, r, err)
			}
			if n := vessel.count(3); n != 1 {
				t.Errorf("the vessel has the order %d times", n)
			}
		})
	}
}
