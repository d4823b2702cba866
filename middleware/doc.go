// Package middleware holds what carries a transaction through an application's own calls: kwhttp for
// net/http, and kwgrpc for gRPC. docs/guides/joining.md is the guide.
package middleware
