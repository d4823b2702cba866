package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/store/embedded"
)

// A trial is a harbor, and what its desk has been told.
type trial struct {
	*harbor
	first     <-chan string // the answer to the stalled submit, which alone has the cause of an abort
	socket    string
	bookings  atomic.Int64
	mu        sync.Mutex
	committed []string
}

func newTrial(t *testing.T) *trial {
	dir := must(os.MkdirTemp("", "harborline-")) // t.TempDir can be too long for a socket
	t.Cleanup(func() { os.RemoveAll(dir) })
	socket := filepath.Join(dir, "api.sock")
	h := &trial{harbor: must(open(t.Context(), built, dir, socket)), socket: socket}
	t.Cleanup(func() { check(t, h.close()) })
	return h
}

func (h *trial) checkBooks(t *testing.T) {
	t.Helper()
	check(t, h.await(t.Context()))
	check(t, h.audit(t.Context(), h.committed))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (h *trial) next() booking {
	name := fmt.Sprint("T-", h.bookings.Add(1))
	return booking{name, "rotterdam", 1, "acme", 900, "tea", name}
}

func (h *trial) pause(t *testing.T, name string) (resume func()) {
	p := h.processes[name]
	check(t, syscall.Kill(p.PID(), syscall.SIGSTOP))
	resume = func() {
		if p.Running() {
			_ = syscall.Kill(p.PID(), syscall.SIGCONT)
		}
	}
	t.Cleanup(resume)
	return resume
}

// gate serves a further service, which withholds its vote until resumed. Being new, it is not
// known to be slow, so the others are never kept waiting for it before they are asked.
func (h *trial) gate(t *testing.T, name string) (resume func()) {
	shut, resume := context.WithCancel(t.Context())
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error {
		<-shut.Done()
		return nil
	}))
	check(t, must(h.cluster.Issuer.Service(name)).Save(h.cluster.Service(name)))
	served := make(chan error)
	go func() { served <- keelwright.Serve(t.Context(), h.cluster.Service(name), db) }()
	t.Cleanup(func() { check(t, errors.Join(<-served, db.Close())) })
	check(t, h.cluster.Await(t.Context(), name))
	return resume
}

// stall submits a booking of which one service will not vote, and returns when all the others have.
func (h *trial) stall(t *testing.T, services []string) (b booking, id string) {
	b = h.next()
	id = must(h.begin(t.Context(), b, services))
	first := make(chan string, 1)
	h.first = first
	go func() { first <- fmt.Sprint(h.api.Submit(t.Context(), &pb.SubmitRequest{Id: id})) }()
	check(t, eventually(t.Context(), func() error {
		if len(first) > 0 {
			t.Fatalf("answered before the other services had voted: %s", <-first)
		}
		for _, a := range h.cluster.Inspector.Transaction(t.Context(), must(keelwright.ParseID(id))) {
			if a.View != nil && len(slices.DeleteFunc(a.View.Votes, func(v admin.Vote) bool { return v.Vote != "prepared" })) == len(services)-1 {
				return nil
			}
		}
		return fmt.Errorf("no acceptor has the other services' votes on %s", id)
	}))
	return b, id
}

func (h *trial) want(t *testing.T, b booking, id string, want pb.Answer) {
	t.Helper()
	if r, err := h.finish(t.Context(), b, id); r.GetAnswer() != want {
		t.Fatalf("told %v, %v, want %v\nthe first answer: %s", r, err, want, <-h.first)
	}
}

// finish submits a booking, and notes if it commits.
func (h *trial) finish(ctx context.Context, b booking, id string) (*pb.SubmitResponse, error) {
	r, err := h.submit(ctx, id)
	if r.GetAnswer() == pb.Answer_ANSWER_COMMITTED {
		h.mu.Lock()
		defer h.mu.Unlock()
		if !slices.Contains(h.committed, b.Name) {
			h.committed = append(h.committed, b.Name)
		}
	}
	return r, err
}

func (h *trial) commits() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.committed)
}
