package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/keelwright/keelwright"
)

// workCases are for a [Subject] that is also a [keelwright.WorkStore]. Its [keelwright.Work.Call] does
// what its Prepare does. A store may take the handler's locks as late as the work's Prepare, but it
// must take a claim's at once.
var workCases = []testCase{
	{"work commits all of its calls", func(t *trial) {
		w := t.begin("a", "b", "a")
		t.wantHeld()
		t.must(w.Prepare(t.Context(), request(first, "")))
		t.wantHeld(first)
		t.wantCount("yard", "a", 0)
		t.prepare(second, "b", keelwright.ErrConflict)
		t.commit(first)
		t.wantCount("yard", "a", 2)
		t.wantCount("yard", "b", 1)
		t.prepare(first, "a") // the fence covers it
		t.wantHeld()
	}},
	{"prepared work survives a crash with its roster and its claims", func(t *trial) {
		w := t.begin("k")
		t.claim(w, 1, "value", nil)
		t.must(w.Prepare(t.Context(), request(first, "")))
		t.sync()
		t.crash()
		t.wantHeld(first)
		record, err := t.store.Recover(t.Context(), first, keelwright.Register{})
		if t.must(err); record.State != keelwright.PartHeld || !bytes.Equal(record.Roster, roster(first)) {
			t.Fatalf("Recover = %+v", record)
		}
		t.wantClaimConflict(1)
		t.commit(first)
		t.sync()
		t.crash()
		t.wantCount("yard", "k", 1)
		t.wantKept(1, []byte("value"))
	}},
	{"work that is not prepared is not held after a crash", func(t *trial) {
		w := t.begin("k")
		t.claim(w, 1, "value", nil)
		t.sync()
		t.wantHeld()
		w.Discard()
		t.crash()
		t.wantHeld()
		t.wantCount("yard", "k", 0)
		t.wantKept(1, nil)
	}},
	{"two works cannot both be held with one key", func(t *trial) {
		a, b := t.begin("k"), t.begin()
		err := b.Call(t.Context(), stepRequest("k"))
		t.must(a.Prepare(t.Context(), request(first, "")))
		if err != nil {
			b.Discard()
		} else {
			err = b.Prepare(t.Context(), request(second, ""))
		}
		if !errors.Is(err, keelwright.ErrConflict) {
			t.Fatalf("the second work got %v, want a conflict", err)
		}
		t.wantHeld(first)
	}},
	{"discarded work releases everything and fails from then on", func(t *trial) {
		w := t.begin("k")
		t.claim(w, 1, "value", nil)
		w.Discard()
		w.Discard()
		if w.Call(t.Context(), stepRequest("k")) == nil {
			t.Fatal("Call succeeded after Discard")
		}
		t.eventually(func() error { return t.store.Prepare(t.Context(), request(first, "k")) })
		t.wantKept(1, nil)
		t.commit(first)
		t.wantCount("yard", "k", 1)
	}},
	{"discarding work does not wait for its handler", func(t *trial) {
		w, entered, leave, called := t.begin("k"), make(chan struct{}), make(chan struct{}), make(chan error)
		hang := context.WithValue(t.Context(), verdictKey{}, func() error { close(entered); <-leave; return nil })
		go func() { called <- w.Call(hang, stepRequest("other")) }()
		defer func() {
			if close(leave); <-called == nil {
				t.Error("Call succeeded although its work was discarded")
			}
		}()
		<-entered
		w.Discard()
		t.eventually(func() error { return t.store.Prepare(t.Context(), request(first, "k")) })
	}},
	{"work cannot become a part that is held, committed, vetoed or forgotten", func(t *trial) {
		vetoed, old := part(1, 5, 3, "yard"), part(1, 4, 1, "yard")
		t.prepare(first, "a")
		t.prepare(second, "b")
		t.commit(second)
		_, err := t.store.Recover(t.Context(), vetoed, keelwright.Register{})
		t.must(err)
		t.forget(1, 5)
		for _, p := range []keelwright.Part{first, second, vetoed, old} {
			var w keelwright.Work
			t.eventually(func() (err error) { // the one before must have let go of the key
				w = t.begin()
				if err = w.Call(t.Context(), stepRequest("k")); err != nil {
					w.Discard()
				}
				return err
			})
			if w.Prepare(t.Context(), request(p, "")) == nil {
				t.Fatalf("work was prepared as %v", p)
			}
			t.wantHeld(first)
		}
		t.commit(first)
		t.wantCount("yard", "a", 1)
		t.wantCount("yard", "k", 0)
	}},
	{"a claim excludes others at once, and is kept only if it commits", func(t *trial) {
		w := t.begin()
		t.claim(w, 1, "aborted", nil)
		t.wantClaimConflict(1)
		t.must(w.Prepare(t.Context(), request(first, "")))
		t.wantClaimConflict(1)
		t.abort(first)

		w = t.begin()
		large := string(bytes.Repeat([]byte{0, 0xff}, 65<<9))
		t.claim(w, 1, large, nil)
		t.claim(w, 2, "", nil)
		t.must(w.Prepare(t.Context(), request(second, "")))
		t.commit(second)
		t.wantKept(1, []byte(large))
		t.wantKept(2, []byte{})

		w = t.begin("k")
		t.claim(w, 1, "later", []byte(large))
		third := part(1, 5, 3, "yard")
		t.must(w.Prepare(t.Context(), request(third, "")))
		t.commit(third)
		t.wantKept(1, []byte(large))
	}},
	{"a claim outlasts the fence, and is not dropped before the retention", func(t *trial) {
		w := t.begin()
		t.claim(w, 1, "value", nil)
		t.must(w.Prepare(t.Context(), request(first, "")))
		t.commit(first)
		t.forget(1, 100)
		for range 3 {
			t.must(t.store.(keelwright.WorkStore).ExpireClaims(t.Context(), time.Hour))
			t.sync()
		}
		t.crash()
		t.must(t.store.(keelwright.WorkStore).ExpireClaims(t.Context(), time.Hour))
		t.wantKept(1, []byte("value"))
	}},
	{"another service's shorter retention drops no claim", func(t *trial) {
		store := t.store.(keelwright.WorkStore)
		w, err := store.Begin(t.Context(), "yard", keelwright.WorkInfo{Name: [16]byte{1}, Client: "storetest", KeyRetention: time.Hour})
		t.must(err)
		t.claim(w, 1, "value", nil)
		t.must(w.Prepare(t.Context(), request(first, "")))
		t.sync()
		t.crash()
		t.commit(first)
		for range 4 {
			t.must(t.store.(keelwright.WorkStore).ExpireClaims(t.Context(), 0))
			t.sync()
		}
		t.wantKept(1, []byte("value"))
	}},
}

func stepRequest(key string) keelwright.Request {
	return keelwright.Request{Part: keelwright.Part{Service: "yard"}, Payload: []byte(key), Priority: 1}
}

// begin opens work in the yard, and calls its handler on each key. Its context ends at once.
func (t *trial) begin(keys ...string) keelwright.Work {
	t.Helper()
	info := keelwright.WorkInfo{Client: "storetest", Priority: 1}
	rand.Read(info.Name[:])
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w, err := t.store.(keelwright.WorkStore).Begin(ctx, "yard", info)
	t.must(err)
	for _, key := range keys {
		t.must(w.Call(ctx, stepRequest(key)))
	}
	return w
}

// claim expects the key to have been committed with a value, unless that is nil.
func (t *trial) claim(w keelwright.Work, key byte, value string, want []byte) {
	t.Helper()
	earlier, taken, err := w.Claim(t.Context(), keelwright.ClaimKey{31: key}, []byte(value))
	if t.must(err); taken != (want != nil) || !bytes.Equal(earlier, want) {
		t.Fatalf("Claim(%d) = %.20q, %v; want %.20q, %v", key, earlier, taken, want, want != nil)
	}
}

func (t *trial) wantKept(key byte, want []byte) {
	t.Helper()
	w := t.begin()
	defer w.Discard()
	t.claim(w, key, "probe", want)
}

func (t *trial) wantClaimConflict(key byte) {
	t.Helper()
	w := t.begin()
	defer w.Discard()
	if _, _, err := w.Claim(t.Context(), keelwright.ClaimKey{31: key}, nil); !errors.Is(err, keelwright.ErrConflict) {
		t.Fatalf("Claim(%d) = %v, want a conflict", key, err)
	}
}

// eventually repeats f while it meets a conflict, since a server may take a moment to end a session.
func (t *trial) eventually(f func() error) {
	t.Helper()
	err := f()
	for deadline := time.Now().Add(2 * time.Second); errors.Is(err, keelwright.ErrConflict) && time.Now().Before(deadline); err = f() {
		time.Sleep(5 * time.Millisecond)
	}
	t.must(err)
}
