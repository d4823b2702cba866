package kwgrpc

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
)

// gRPC gives Unavailable both when it has no connection and when it loses one in mid-call. Only the first surely ran
// nothing, and only the connection's statistics tell them apart, since gRPC may make several attempts.

// A sending is how far one call has got.
type sending struct{ begun, left atomic.Bool }

type sendingKey struct{}

func watchSending(ctx context.Context) (context.Context, *sending) {
	s := new(sending)
	return context.WithValue(ctx, sendingKey{}, s), s
}

// neverLeft takes the call's error. It is false if an interceptor has hidden the call from [sendWatcher].
func (s *sending) neverLeft(err error) bool {
	return status.Code(err) == codes.Unavailable && s.begun.Load() && !s.left.Load()
}

type sendWatcher struct{}

func (sendWatcher) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if s, watched := ctx.Value(sendingKey{}).(*sending); watched {
		switch event.(type) {
		case *stats.Begin:
			s.begun.Store(true)
		case *stats.OutHeader:
			s.left.Store(true)
		}
	}
}

func (sendWatcher) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (sendWatcher) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (sendWatcher) HandleConn(context.Context, stats.ConnStats)                       {}
