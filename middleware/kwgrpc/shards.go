package kwgrpc

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
)

// ShardedDialOptions is [DialOptions] for a service with shards. Each joined call whose context has [keelwright.By] is sent on its
// shard's connection, which must have been made with DialOptions. The first shard is number 0.
// DialOptions alone will do if a proxy routes by the header keelwright-shard.
func ShardedDialOptions(service string, conns func(shard int) (*grpc.ClientConn, error), opts ...grpc.DialOption) []grpc.DialOption {
	choose := func(ctx context.Context, given *grpc.ClientConn, opts []grpc.CallOption) (*grpc.ClientConn, error) {
		if isHandedOn(opts) || keelwright.From(ctx) == nil {
			return given, nil
		}
		md, _ := metadata.FromOutgoingContext(ctx)
		if values := md.Get(propagation.ShardHeader); len(values) > 0 {
			if shard, err := strconv.Atoi(values[len(values)-1]); err == nil {
				return conns(shard)
			}
		}
		return given, nil
	}
	unary := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		chosen, err := choose(ctx, conn, opts)
		if err != nil {
			return err
		}
		if chosen != conn {
			return chosen.Invoke(ctx, method, request, reply, asHandedOn(opts)...)
		}
		return invoke(ctx, method, request, reply, conn, opts...)
	}
	stream := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		chosen, err := choose(ctx, conn, opts)
		if err != nil {
			return nil, err
		}
		if chosen != conn {
			return chosen.NewStream(ctx, desc, method, asHandedOn(opts)...)
		}
		return open(ctx, desc, conn, method, opts...)
	}
	return append(DialOptions(service, opts...), grpc.WithChainUnaryInterceptor(unary), grpc.WithChainStreamInterceptor(stream))
}
