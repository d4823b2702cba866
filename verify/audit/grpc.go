//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
)

const bookMethod = "/audit.Ledger/Book"

// grpcServer has a handler that, once its work is done, sometimes panics or gives a reply too large for its caller.
func (a application) grpcServer(service *keelwright.Service) *grpc.Server {
	recovery := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (_ any, err error) {
		defer func() {
			if p := recover(); p != nil {
				err = status.Errorf(codes.Internal, "%v", p)
			}
		}()
		return next(ctx, req)
	}
	handler := func(ctx context.Context, req any) (any, error) {
		text, err := a.book(ctx, req.(*wrapperspb.BytesValue).Value)
		if err != nil {
			return nil, err
		}
		if a.Halfway && rand.N(8) == 0 {
			if a.halt(text, []string{handlerFailed, handlerPanicked}[rand.N(2)]) == handlerPanicked {
				panic("panicked on purpose")
			}
			return nil, status.Error(codes.NotFound, "failed on purpose") // no server error, and not marked as an answer
		}
		switch rand.N(100) {
		case 0:
			panic("panicked on purpose")
		case 1, 2:
			text += padding
		}
		return wrapperspb.Bytes([]byte(text)), nil
	}
	server := grpc.NewServer(kwgrpc.ServerOptions(service, grpc.ChainUnaryInterceptor(recovery))...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "audit.Ledger", Methods: []grpc.MethodDesc{{
		MethodName: "Book",
		Handler: func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			req := new(wrapperspb.BytesValue)
			if err := decode(req); err != nil {
				return nil, err
			}
			return intercept(ctx, req, &grpc.UnaryServerInfo{FullMethod: bookMethod}, handler)
		},
	}}}, nil)
	return server
}

func dialGRPC(service string) *grpc.ClientConn {
	const soon = 100 * time.Millisecond
	conn, err := grpc.NewClient("unix:"+socketOf(service), kwgrpc.DialOptions(service,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: soon, Multiplier: 1, MaxDelay: soon}, MinConnectTimeout: time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(len(padding))))...)
	must(err)
	return conn
}

func (c *client) callGRPC(ctx context.Context, op keelwright.Op) ([]byte, error) {
	reply := new(wrapperspb.BytesValue)
	err := c.connections[op.Service].Invoke(ctx, bookMethod, wrapperspb.Bytes(op.Payload), reply)
	return reply.Value, err
}
