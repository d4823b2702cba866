package stream_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/keelwrighttest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var quiet = slog.New(slog.DiscardHandler)

// serve runs an agent for some services, or for a client if there are none, and returns its socket.
// The function stops it.
func serve(t testing.TB, cluster *keelwrighttest.Cluster, services ...string) (socket string, stop func()) {
	server := stream.NewServer(quiet)
	if len(services) == 0 {
		server.Client = cluster.Dial(cluster.ClientProfile("desk"), stream.ClientTrace())
	} else {
		service, err := keelwright.Start(context.Background(), cluster.ServiceProfile(services...), server.Store(new(idleStore)), keelwright.WithLogger(quiet))
		check(t, err)
		t.Cleanup(func() { check(t, service.Close()) })
		server.SetService(service)
		cluster.Await(services...)
	}
	dir, err := os.MkdirTemp("", "") // the path of a socket must be short
	check(t, err)
	socket = filepath.Join(dir, "agent")
	ln, err := net.Listen("unix", socket)
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, ln) })
	stop = func() {
		cancel()
		serving.Wait()
		check(t, os.RemoveAll(dir))
	}
	t.Cleanup(stop)
	return socket, stop
}

func connect(t testing.TB, socket string, handler reference.Handler) *reference.Library {
	lib := reference.Open(t.Context(), socket, nil, handler)
	for !lib.Connected() {
		time.Sleep(time.Millisecond)
	}
	return lib
}

// An idleStore keeps only its floors, by which its service knows it.
type idleStore struct {
	mu     sync.Mutex
	floors []keelwright.Epoch
}

func (*idleStore) Prepare(context.Context, keelwright.Request) error { return nil }
func (*idleStore) Commit(context.Context, keelwright.Part) error     { return nil }
func (*idleStore) Abort(context.Context, keelwright.Part) error      { return nil }
func (*idleStore) Held(context.Context) ([]keelwright.Part, error)   { return nil, nil }
func (*idleStore) Sync(context.Context) error                        { return nil }
func (*idleStore) ExpireClaims(context.Context, time.Duration) error { return nil }

func (*idleStore) UseTicket(context.Context, [32]byte) (bool, error) { return true, nil }

func (s *idleStore) Forget(_ context.Context, floors []keelwright.Epoch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.floors = append(s.floors, floors...)
	return nil
}

// Confirm says that it has every part, and only the marks that it was given.
func (s *idleStore) Confirm(_ context.Context, part keelwright.Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	epoch := part.Tx.Epoch()
	switch {
	case !protocol.IDFromBytes(part.Tx).Epoch.Series.IsMark():
		return nil
	case slices.ContainsFunc(s.floors, func(floor keelwright.Epoch) bool { return floor.Series == epoch.Series && floor.Number > epoch.Number }):
		return keelwright.ErrForgotten
	}
	return keelwright.ErrLost
}

func (*idleStore) Identity(context.Context, uint64) (uint64, error) { return 1, nil }

func (*idleStore) Recover(context.Context, keelwright.Part, keelwright.Register) (keelwright.Record, error) {
	return keelwright.Record{State: keelwright.PartVetoed}, nil
}

func (*idleStore) Begin(context.Context, string, keelwright.WorkInfo) (keelwright.Work, error) {
	return idleWork{}, nil
}

type idleWork struct{}

func (idleWork) Call(_ context.Context, req keelwright.Request) error {
	return req.SetResult(req.Payload)
}
func (idleWork) Prepare(context.Context, keelwright.Request) error { return nil }
func (idleWork) Discard()                                          {}

func (idleWork) Claim(context.Context, keelwright.ClaimKey, []byte) ([]byte, bool, error) {
	return nil, false, nil
}
