// Package stream is the agent's end of its protocol with a library in another language: lines of JSON on one
// long-lived connection, with many requests in flight in both directions. sdk/protocol.md is the specification.
//
// It decides nothing about transactions. Each request is a call of the Go SDK. Where the SDK would call the
// application, in the function of Run or in a handler, it opens a scope instead, and waits for the library
// to end that.
package stream

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	maxConnections = 1024
	acceptPause    = 50 * time.Millisecond

	// drainTimeout is how long an agent that is asked to stop waits for the requests in progress.
	drainTimeout = 5 * time.Second
	drainPoll    = 5 * time.Millisecond
)

// maxThreads is enough for one agent. Each request passes through several goroutines, and with more threads
// the time goes into waking them.
const maxThreads = 4

// LimitThreads is for a process that is only an agent. It respects GOMAXPROCS in the environment.
func LimitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
}

// A Server serves libraries. Set its fields before Serve.
type Server struct {
	ShardHosts ShardHosts

	Client  *keelwright.Client  // nil if the agent submits nothing; dialled with [ClientTrace]
	Service *keelwright.Service // nil if it takes no part; serves the result of [Server.Store]; see [Server.SetService]

	guarded      guardedStore // or nil
	checked      checkedStore // or nil
	store        *store       // likewise
	applications applications
	logger       *slog.Logger
	scopes       scopes
	handlers     handlers
	restraint    *restraint
	keepers      keepers
	busy         atomic.Int64 // requests in progress and open work, on all connections
	stopping     atomic.Bool
}

// NewServer returns a server with neither a client nor a service.
func NewServer(logger *slog.Logger) *Server {
	s := &Server{logger: logger, restraint: newRestraint()}
	// A token that a library kept from before a restart must not name a new scope.
	s.scopes.prefix, s.scopes.open = rand.Text()[:12]+"-", map[string]*scope{}
	s.handlers.of, s.handlers.changed = map[string][]*connection{}, time.Now()
	s.applications.why = map[*connection]error{}
	return s
}

// Serve accepts connections until ctx ends. It then gives the requests in progress a few seconds, and closes
// the connections and the listener. Whoever can connect acts with the agent's credentials.
func (s *Server) Serve(ctx context.Context, ln net.Listener) {
	defer context.AfterFunc(ctx, func() { ln.Close() })()
	s.handlers.expect()
	open, closeAll := context.WithCancel(context.WithoutCancel(ctx))
	var connections sync.WaitGroup
	room := make(chan struct{}, maxConnections)
	for {
		socket, err := ln.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			s.logger.Warn("could not accept a library's connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		select {
		case room <- struct{}{}:
			connections.Go(func() {
				defer func() { <-room }()
				s.serve(open, socket)
			})
		default:
			s.logger.Warn("turned a library's connection away, since there are too many", "limit", maxConnections)
			socket.Close()
		}
	}
	s.changeApplications(func(map[*connection]error) { s.stopping.Store(true) })
	for began := time.Now(); s.busy.Load() > 0 && time.Since(began) < drainTimeout; {
		time.Sleep(drainPoll)
	}
	closeAll()
	connections.Wait()
}
