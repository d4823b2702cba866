package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

var somePart = keelwright.Part{Tx: must(keelwright.ParseID("8002a1b2c3d4e5f6-0000002a-000102030405060708090a0b0c0d0e0f1011121314151617")), Service: "yard"}

func storeAt(t *testing.T, handler http.HandlerFunc) *Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return must(NewStore(server.URL + "/base/"))
}

// Services in other languages depend on these bytes.
func TestWhatTheServiceIsSent(t *testing.T) {
	sent := make(chan string, 1)
	s := storeAt(t, func(_ http.ResponseWriter, r *http.Request) {
		sent <- r.Method + " " + r.URL.Path + " " + string(must(io.ReadAll(r.Body)))
	})
	want := func(_ error, want string) {
		t.Helper()
		if got := <-sent; got != want {
			t.Errorf("sent %s\nwant %s", got, want)
		}
	}
	ctx, part := t.Context(), `"tx":"8002a1b2c3d4e5f6-0000002a-000102030405060708090a0b0c0d0e0f1011121314151617","service":"yard","series":"8002a1b2c3d4e5f6","epoch":42`
	want(s.Prepare(ctx, keelwright.Request{Part: somePart, Priority: 255, Roster: []byte{0, 255}}),
		`POST /base/prepare {`+part+`,"priority":"00000000000000ff","roster":"AP8=","payload":""}`)
	want(s.Commit(ctx, somePart), `POST /base/commit {`+part+`}`)
	want(s.Abort(ctx, somePart), `POST /base/abort {`+part+`}`)
	want(s.Forget(ctx, []keelwright.Epoch{{Series: 1, Number: 2}}), `POST /base/forget {"floors":[{"series":"0000000000000001","epoch":2}]}`)
	_, err := s.Held(ctx)
	want(err, `POST /base/held {}`)
	_, err = s.Recover(ctx, somePart, keelwright.Register{Promised: "0a"})
	want(err, `POST /base/recover {`+part+`,"promised":"0a","accepted":""}`)
}

func TestADoubtfulReplyIsAnError(t *testing.T) {
	calls := map[string]func(*Store) error{
		"prepare": func(s *Store) error { return s.Prepare(t.Context(), keelwright.Request{Part: somePart}) },
		"commit":  func(s *Store) error { return s.Commit(t.Context(), somePart) },
		"held":    func(s *Store) error { _, err := s.Held(t.Context()); return err },
		"recover": func(s *Store) error {
			_, err := s.Recover(t.Context(), somePart, keelwright.Register{Promised: "0a"})
			return err
		},
	}
	for _, c := range []struct {
		call   string
		status int
		body   string
	}{
		{"prepare", 200, ``},
		{"prepare", 200, `{}`},
		{"prepare", 200, `{"vote": "yes"}`},
		{"prepare", 500, `{"vote": "prepared"}`},
		{"recover", 200, `{}`},
		{"recover", 200, `{"state": "held", "promised": "0a", "accepted": ""}`},
		{"recover", 200, `{"state": "held", "roster": "AP8=", "promised": "0a"}`},
		{"recover", 200, `{"state": "held", "roster": "AP8=", "promised": "09", "accepted": ""}`},
		{"commit", 200, `{}`},
		{"commit", 202, `{"state": "committed"}`},
		{"commit", 302, ``},
		{"commit", 404, ``},
		{"held", 204, ``},
		{"held", 200, `{}`},
		{"held", 200, `{"held": null}`},
		{"held", 200, `{"held": [{"service": "yard"}]}`},
		{"held", 200, `{"held": [{"tx": "` + somePart.Tx.String() + `"}]}`},
		{"held", 200, `{"held": [`},
	} {
		s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/login" {
				w.Header().Set("Location", "/login")
				w.WriteHeader(c.status)
				io.WriteString(w, c.body)
			}
		})
		if calls[c.call](s) == nil {
			t.Errorf("%+v was taken for success", c)
		}
	}
}

func TestWaitingPreparesDoNotHoldUpACommit(t *testing.T) {
	waiting, committed := make(chan struct{}, maxConnections), make(chan struct{})
	s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/base/commit" {
			close(committed)
			io.WriteString(w, `{"state": "committed"}`)
			return
		}
		waiting <- struct{}{}
		<-committed
		io.WriteString(w, `{"vote": "prepared"}`)
	})
	var wg sync.WaitGroup
	for range maxConnections {
		wg.Go(func() {
			if err := s.Prepare(t.Context(), keelwright.Request{Part: somePart}); err != nil {
				t.Error(err)
			}
		})
	}
	for range cap(s.preparing) {
		<-waiting
	}
	if err := s.Commit(t.Context(), somePart); err != nil {
		t.Error(err)
	}
	wg.Wait()
}

func TestAnInterruptedPrepareWaitsForTheService(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	s := storeAt(t, func(w http.ResponseWriter, _ *http.Request) {
		interrupt()
		io.WriteString(w, `{"vote": "prepared"}`)
	})
	if err := s.Prepare(ctx, keelwright.Request{Part: somePart}); err != nil {
		t.Error(err)
	}
}

// With an acceptor away, no abort is possible until some participant has answered.
func TestAPrepareThatHangsCanBeVetoed(t *testing.T) {
	var s *Store
	s = storeAt(t, func(w http.ResponseWriter, r *http.Request) {
		for began := time.Now(); r.URL.Path == "/base/prepare"; {
			got, err := s.Recover(t.Context(), somePart, keelwright.Register{})
			if got.State == keelwright.PartVetoed {
				break
			}
			if time.Since(began) > 3*time.Second { // as a coordinator does, we have kept asking
				t.Errorf("during the prepare, Recover = %+v, %v, want a veto", got, err)
				break
			}
		}
		io.WriteString(w, `{"vote": "vetoed", "state": "vetoed"}`)
	})
	if err := s.Prepare(t.Context(), keelwright.Request{Part: somePart}); !errors.Is(err, keelwright.ErrVetoed) {
		t.Fatal(err)
	}
}

// With an acceptor away, the other services keep their locks until these vetoes, and a refusal costs a coordinator's back-off.
func TestPreparesThatHangTogetherAreAllVetoedAtTheFirstAsking(t *testing.T) {
	t.Parallel()
	const parts = 9 // one more than may overlap their prepares
	entered, hangs := make(chan struct{}), make(chan struct{})
	s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/base/prepare" {
			entered <- struct{}{}
			<-hangs
		}
		time.Sleep(50 * time.Millisecond)
		io.WriteString(w, `{"vote": "vetoed", "state": "vetoed"}`)
	})
	defer close(hangs)
	part := func(i int) keelwright.Part { return keelwright.Part{Tx: keelwright.ID{27: byte(i)}, Service: "yard"} }
	for i := range parts {
		go s.Prepare(t.Context(), keelwright.Request{Part: part(i)})
		<-entered
	}
	var wg sync.WaitGroup
	for i := range parts {
		wg.Go(func() {
			if got, err := s.Recover(t.Context(), part(i), keelwright.Register{}); got.State != keelwright.PartVetoed {
				t.Errorf("Recover = %+v, %v, want a veto", got, err)
			}
		})
	}
	wg.Wait()
}

func TestRecoveryDoesNotQueueBehindItsOwnPrepare(t *testing.T) {
	var s *Store
	var record sync.Mutex
	s = storeAt(t, func(w http.ResponseWriter, r *http.Request) {
		record.Lock()
		defer record.Unlock()
		if r.URL.Path == "/base/prepare" {
			if _, err := s.Recover(t.Context(), somePart, keelwright.Register{}); !errors.Is(err, keelwright.ErrConflict) {
				t.Errorf("during the prepare, Recover = %v, want a conflict", err)
			}
		}
		io.WriteString(w, `{"vote": "declined", "state": "vetoed"}`)
	})
	if err := s.Prepare(t.Context(), keelwright.Request{Part: somePart}); !errors.Is(err, keelwright.ErrDeclined) {
		t.Fatal(err)
	}
	if got, err := s.Recover(t.Context(), somePart, keelwright.Register{}); got.State != keelwright.PartVetoed {
		t.Errorf("after the prepare, Recover = %+v, %v, want a veto", got, err)
	}
}

func TestTheServiceMustBeOnThisMachine(t *testing.T) {
	for address, ok := range map[string]bool{
		"http://127.0.0.1:8080": true, "http://localhost/a/b": true, "http://[::1]:1": true, "unix:yard.sock": true,
		"http://192.0.2.1": false, "http://localhost.example.com": false, "http://127.0.0.1@example.com": false, "127.0.0.1:8080": false, "": false,
	} {
		if _, err := NewStore(address); (err == nil) != ok {
			t.Errorf("NewStore(%q) = %v", address, err)
		}
	}
}

// agreeable returns a store whose handler votes for everything.
func agreeable(t *testing.T) *embedded.DB {
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	t.Cleanup(func() { db.Close() })
	return db
}

// A hangingService keeps the contract of sdk/participant-http.md with a lock for each part. Its handler hangs, so it never holds one.
type hangingService struct {
	entered *atomic.Bool
	hangs   <-chan struct{}
	records sync.Map // from a transaction's id to its *sync.Mutex

	mu     sync.Mutex
	floors map[string]uint32 // by series
}

// raise raises some floors, and reports whether an epoch is below its own.
func (s *hangingService) raise(floors []epoch, asked epoch) (forgotten bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, floor := range floors {
		s.floors[floor.Series] = max(s.floors[floor.Series], floor.Number)
	}
	return asked.Number < s.floors[asked.Series]
}

func (s *hangingService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var part struct {
		Tx string
		epoch
		Floors []epoch
	}
	_ = json.NewDecoder(r.Body).Decode(&part)
	if r.URL.Path == "/prepare" {
		s.entered.Store(true)
		<-s.hangs
	}
	record, _ := s.records.LoadOrStore(part.Tx, new(sync.Mutex))
	if part.Tx != "" && !record.(*sync.Mutex).TryLock() {
		http.Error(w, "the record is busy", http.StatusServiceUnavailable)
		return
	} else if part.Tx != "" {
		defer record.(*sync.Mutex).Unlock()
	}
	state := "vetoed"
	if s.raise(part.Floors, part.epoch) {
		state = "forgotten"
	}
	fmt.Fprintf(w, `{"vote": "declined", "state": %q, "held": [], "identity": "0000000000000001"}`, state)
}

// P4, with one acceptor away and another restarted. The service "vessel" has prepared, and keeps its locks until the outcome.
func TestAPrepareThatHangsDoesNotFreezeAnotherService(t *testing.T) {
	cluster, vessel := keelwrighttest.New(t), agreeable(t)
	hangs, entered := make(chan struct{}), new(atomic.Bool)
	yard := httptest.NewServer(&hangingService{entered: entered, hangs: hangs, floors: map[string]uint32{}})
	t.Cleanup(yard.Close)
	defer close(hangs)
	cluster.Serve(vessel, "vessel")
	cluster.Serve(must(NewStore(yard.URL)), "yard")
	cluster.Await("vessel", "yard")
	holds := func() bool { return len(must(vessel.Held(t.Context()))) > 0 }

	client := cluster.Client()
	cluster.StopAcceptor(2)
	time.Sleep(time.Second) // for the client to notice
	go client.Submit(t.Context(), must(client.Begin(t.Context(), keelwright.Op{Service: "vessel"}, keelwright.Op{Service: "yard"})))
	for began := time.Now(); !entered.Load() || !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the services were not both asked to prepare")
		}
	}
	cluster.StopAcceptor(1)
	cluster.StartAcceptor(1)
	began := time.Now()
	for ; holds() && time.Since(began) < 15*time.Second; time.Sleep(10 * time.Millisecond) {
	}
	if took := time.Since(began); took > 6*time.Second {
		t.Errorf("%v after a majority was back, vessel holds its part: %v", took.Round(time.Second), holds())
	}
}
