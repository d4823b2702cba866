package main

// These are the application's own calls, which are the same whether or not they join.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// route answers POST /book, whose body is a payload.
func route(book func(r *http.Request, payload []byte) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		payload, err := io.ReadAll(r.Body)
		if err == nil {
			err = book(r, payload)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

func overHTTP(o order, wrap func(service string, base http.RoundTripper) http.RoundTripper) caller {
	var clients [services]http.Client
	for i := range clients {
		clients[i].Transport = wrap(serviceName(i), &http.Transport{MaxIdleConnsPerHost: o.Settings.MaxActive})
	}
	return func(ctx context.Context, service int, payload []byte) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+o.Addresses[service]+"/book", bytes.NewReader(payload))
		if err != nil {
			return err
		}
		response, err := clients[service].Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return errors.New(string(text))
		}
		return err
	}
}

const bookMethod = "/versus.Desk/Book"

func serveGRPC(o order, book func(ctx context.Context, payload []byte) error, options ...grpc.ServerOption) error {
	listener, err := net.Listen("tcp", o.address())
	if err != nil {
		return err
	}
	handle := func(ctx context.Context, request any) (any, error) {
		return new(emptypb.Empty), book(ctx, request.(*wrapperspb.BytesValue).Value)
	}
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "versus.Desk", Methods: []grpc.MethodDesc{{
		MethodName: "Book",
		Handler: func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			request := new(wrapperspb.BytesValue)
			if err := decode(request); err != nil {
				return nil, err
			}
			return intercept(ctx, request, &grpc.UnaryServerInfo{FullMethod: bookMethod}, handle)
		},
	}}}, nil)
	return server.Serve(listener)
}

func overGRPC(o order, wrap func(service string, options ...grpc.DialOption) []grpc.DialOption) (_ caller, err error) {
	var conns [services]*grpc.ClientConn
	for i := range conns {
		if conns[i], err = grpc.NewClient(o.Addresses[i], wrap(serviceName(i), grpc.WithTransportCredentials(insecure.NewCredentials()))...); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context, service int, payload []byte) error {
		return conns[service].Invoke(ctx, bookMethod, wrapperspb.Bytes(payload), new(emptypb.Empty))
	}, nil
}
