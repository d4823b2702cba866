// Package kwgrpc carries a Keelwright transaction through an application's own gRPC calls.
//
// The caller makes its connection with [DialOptions] and uses it inside [keelwright.Client.Run], and the
// service makes its server with [ServerOptions]. What a handler then does with its context, through the
// database/sql driver of store/postgres or store/mysql or through another such connection, commits or
// aborts with the transaction. Outside a transaction neither changes anything. docs/guides/joining.md is the guide.
package kwgrpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
)

var statuses = map[propagation.Refusal]codes.Code{
	propagation.Denied:      codes.PermissionDenied,
	propagation.Elsewhere:   codes.FailedPrecondition,
	propagation.Conflict:    codes.Aborted,
	propagation.Unavailable: codes.Unavailable,
}

// ServerOptions returns the given options, followed by interceptors that have each call which carries a
// transaction join it at the service. Any other call is passed on untouched, so they do not replace the
// service's own authentication. A call whose ticket is no good is refused with PermissionDenied.
func ServerOptions(service *keelwright.Service, opts ...grpc.ServerOption) []grpc.ServerOption {
	unary := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (reply any, err error) {
		err = serve(ctx, service, info.FullMethod, func(ctx context.Context) (err error) {
			reply, err = next(ctx, request)
			return err
		})
		return reply, err
	}
	stream := func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		return serve(stream.Context(), service, info.FullMethod, func(ctx context.Context) error {
			return next(server, serverStream{stream, ctx})
		})
	}
	return append(opts[:len(opts):len(opts)], grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream))
}

func serve(ctx context.Context, service *keelwright.Service, method string, handler func(context.Context) error) error {
	tickets := metadata.ValueFromIncomingContext(ctx, propagation.TicketHeader)
	if len(tickets) == 0 {
		return handler(ctx)
	}
	joined, call, err := service.Admit(ctx, tickets[0], method)
	if err != nil {
		refusal := propagation.RefusalOf(err)
		setTrailer(ctx, propagation.RefusalHeader, string(refusal))
		return status.Error(statuses[refusal], err.Error())
	}
	md, _ := metadata.FromIncomingContext(ctx)
	md.Delete(propagation.TicketHeader) // a handler may log its metadata, or pass it on
	setTrailer(ctx, propagation.ReceiptsHeader, propagation.Handle(ctx, call, func() { err = handler(metadata.NewIncomingContext(joined, md)) }))
	return err
}

func setTrailer(ctx context.Context, key, value string) {
	_ = grpc.SetTrailer(ctx, metadata.Pairs(key, value)) // a caller that misses it fails the transaction
}

type serverStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s serverStream) Context() context.Context { return s.ctx }
