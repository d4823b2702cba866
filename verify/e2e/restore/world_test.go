package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/steps"
)

// binary is the keelwright command.
var binary string

func TestMain(m *testing.M) {
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	dir := must(os.MkdirTemp("", "keelwright-test-"))
	binary = must(localcluster.Build(dir))
	code := m.Run()
	if err := os.RemoveAll(dir); err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A world is a cluster with a client named desk, and a billing service that is never restored.
type world struct {
	*testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	desk    *keelwright.Client
	billing books
}

func newWorld(t *testing.T, retention time.Duration, more ...string) *world {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx}
	w.cluster = must(localcluster.Start(ctx, localcluster.Config{Binary: binary, Dir: t.TempDir(), Services: append([]string{"vessel", "billing"}, more...), Retention: retention}))
	t.Cleanup(func() { check(w.cluster.Stop()) })
	w.desk, w.billing = w.dial("desk"), newEmbedded(w)
	w.serve("billing", w.billing)
	return w
}

func (w *world) dial(name string) *keelwright.Client {
	profile := w.cluster.Join(name + ".toml")
	check(must(w.cluster.Issuer.Client(name)).Save(profile))
	c := must(keelwright.Dial(w.ctx, profile))
	w.Cleanup(func() { c.Close() })
	return c
}

// start returns what the service ended with, or nil once it takes work.
func (w *world) start(name string, b books, opts ...keelwright.Option) (stop func(), err error) {
	store, ready := b.open(), make(chan struct{})
	opts = append(opts, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }}),
		keelwright.WithLogger(slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))))
	service, ended := must(keelwright.Start(w.ctx, w.cluster.Service(name), store, opts...)), make(chan error, 1)
	stop = sync.OnceFunc(func() {
		service.Close()
		store.Close()
	})
	w.Cleanup(stop)
	go func() { ended <- service.Wait() }()
	select {
	case <-ready:
		return stop, nil
	case err := <-ended:
		stop()
		return nil, fmt.Errorf("it ended: %w", err)
	}
}

func (w *world) serve(name string, b books, opts ...keelwright.Option) (stop func()) {
	return must(w.start(name, b, opts...))
}

// acceptLoss starts the vessel's restored store, and then starts it again with the generation that its error names.
func (w *world) acceptLoss(b books, opts ...keelwright.Option) (stop func(), word keelwright.Option) {
	return w.acceptLossOf("vessel", b, opts...)
}

func (w *world) acceptLossOf(name string, b books, opts ...keelwright.Option) (stop func(), word keelwright.Option) {
	_, err := w.start(name, b, opts...)
	if !errors.Is(err, keelwright.ErrWrongStore) {
		w.Fatalf("the restored store was not refused: %v", err)
	}
	word = keelwright.WithStoreGeneration(must(strconv.ParseUint(regexp.MustCompile(`GENERATION=(\d+)`).FindStringSubmatch(err.Error())[1], 10, 64)))
	return w.serve(name, b, append(opts, word)...), word
}

// keelwright runs a command as the admin, and reports whether it succeeded.
func (w *world) keelwright(args ...string) (out string, ok bool) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(w.ctx, binary, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "KEELWRIGHT_PROFILE="+w.cluster.Admin()), &stdout, &stderr
	err := cmd.Run()
	if stdout.Len() == 0 {
		return stderr.String(), err == nil
	}
	return stdout.String(), err == nil
}

type report struct {
	Complete bool
	Lost     []lostPart
	Unknown  []struct {
		From, To time.Time
		Reason   string
	}
	Repaired, Settled, Undone int
	KeysHeld                  []string `json:"keys_held"`
}

type lostPart struct {
	ID          keelwright.ID
	Time        time.Time
	Client, Key string
	Store       string
	RepairKey   string   `json:"repair_key"`
	Others      []string `json:"other_services"`
}

// lost also checks the exit status.
func (w *world) lost(flags ...string) report {
	w.Helper()
	return w.lostOf("vessel", flags...)
}

func (w *world) lostOf(service string, flags ...string) (r report) {
	w.Helper()
	out, ok := w.keelwright(append([]string{"lost", service, "--json"}, flags...)...)
	if err := json.Unmarshal([]byte(out), &r); err != nil || ok != (len(r.Unknown)+len(r.Lost)+len(r.KeysHeld) == 0) {
		w.Fatalf("`keelwright lost` succeeded: %t, and said: %s", ok, out)
	}
	return r
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			w.Fatalf("it never came true that %s", what)
		}
	}
}

func (w *world) awaitWarning(want bool) {
	w.Helper()
	w.eventually(fmt.Sprintf("status warns: %t", want), func() bool {
		out, ok := w.keelwright("status", "vessel")
		return ok && strings.Contains(out, "`keelwright lost vessel`") == want
	})
}

// book makes a booking in one of three ways, by its number. The vessel keeps the key, if there is one.
func (w *world) book(n int) (keelwright.Result, error) {
	ref := fmt.Sprint("order-", n)
	ops := []keelwright.Op{{Service: "vessel", Payload: []byte(ref)}, {Service: "billing", Payload: []byte(ref)}}
	switch n % 3 {
	case 0:
		id, err := w.desk.Commit(w.ctx, ops...)
		return keelwright.Result{ID: id}, err
	case 1:
		return w.desk.Exec(w.ctx, ops, keelwright.Key("vessel", ref))
	}
	return w.desk.Run(w.ctx, func(ctx context.Context) error {
		_, err := keelwright.Step(ctx, "billing", []byte(ref))
		if err == nil {
			_, err = keelwright.Step(ctx, "vessel", []byte(ref))
		}
		return err
	}, keelwright.Key("vessel", ref))
}

// list saves entries on the vessel's list, with no search.
func (w *world) list(parts ...loss.Part) {
	w.tell("vessel", loss.Question{Verb: loss.Save, Parts: parts})
}

// freeKeys does what --free-keys does, with no search before it.
func (w *world) freeKeys(store string) { w.tell(store, loss.Question{Verb: loss.FreeKeys}) }

func (w *world) tell(store string, q loss.Question) {
	admin := must(keelwright.Dial(w.ctx, w.cluster.Admin()))
	defer admin.Close()
	ask := func(q loss.Question) (a loss.Answer) {
		request := steps.Request{Kind: steps.Operate, Data: must(json.Marshal(q))}
		reply := must((*client.Client)(admin).Conn().Request(w.ctx, steps.Outgoing{Service: store, MaxWait: time.Minute, Request: request}))
		if reply.Failure != nil {
			w.Fatalf("%s was told to %s, and said: %s", store, q.Verb, reply.Failure.Reason)
		}
		check(json.Unmarshal(reply.Value, &a))
		return a
	}
	q.At = ask(loss.Question{Verb: loss.Describe}).Restore.At
	ask(q)
}

// isHeld reports whether a try has applied nothing, since the key's store cannot yet tell whether it has lost the key.
func isHeld(err error) bool {
	return errors.Is(err, keelwright.ErrUnknown) && strings.Contains(err.Error(), "an operator must run `keelwright lost")
}

// names reports whether a retry was told that a commit is lost. A copy of a key has no digest, so an Exec has the id only as text.
func names(r keelwright.Result, err error, id keelwright.ID) bool {
	return errors.Is(err, keelwright.ErrLost) && errors.Is(err, keelwright.ErrUnknown) && (r.ID == id || r.ID == keelwright.ID{} && strings.Contains(err.Error(), id.String()))
}

func (w *world) repair(id keelwright.ID, n int) (keelwright.Result, error) {
	return w.repairWith(n, keelwright.Repair("vessel", id))
}

func (w *world) repairWith(n int, opts ...keelwright.TxOption) (keelwright.Result, error) {
	ops := []keelwright.Op{{Service: "vessel", Payload: fmt.Append(nil, "order-", n)}}
	return w.desk.Exec(w.ctx, ops, append(opts, keelwright.ReadYourWrites())...)
}

// A load is bookings that are being made, as the desk has recorded them.
type load struct {
	mu        sync.Mutex
	begun     int
	committed map[keelwright.ID]int
	stop      func()
}

func (w *world) beginLoad() *load {
	l, done := &load{committed: map[keelwright.ID]int{}}, make(chan struct{})
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(20 * time.Millisecond):
				}
				l.mu.Lock()
				n := l.begun
				l.begun++
				l.mu.Unlock()
				r, err := w.book(n)
				if errors.Is(err, keelwright.ErrUnknown) && r.ID != (keelwright.ID{}) && must(w.desk.Lookup(w.ctx, r.ID)) == keelwright.Committed {
					err = nil
				}
				if l.mu.Lock(); err == nil {
					l.committed[r.ID] = n
				}
				l.mu.Unlock()
			}
		})
	}
	l.stop = sync.OnceFunc(func() {
		close(done)
		callers.Wait()
	})
	w.Cleanup(l.stop)
	return l
}

func (l *load) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.committed)
}

func (w *world) awaitMore(l *load, n int) {
	w.Helper()
	want := l.count() + n
	w.eventually("bookings commit", func() bool { return l.count() >= want })
}
