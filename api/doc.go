// Package api holds the protobuf API that `keelwright agent` serves, as gRPC and as HTTP with
// JSON, to programs in any language. See keelwright/v1/transactions.proto, and docs/guides/agent-http.md.
//
// A Go program has no need of it: the SDK speaks to the cluster directly.
package api

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.76.0 generate
