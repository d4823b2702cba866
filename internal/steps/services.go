package steps

import (
	"context"
	"slices"
)

type servicesKey struct{}

// WithServices tells a store which services its caller's credential names.
func WithServices(ctx context.Context, services []string) context.Context {
	return context.WithValue(ctx, servicesKey{}, services)
}

// IsNeighbour reports whether a store's caller is known to serve only other services than this one.
func IsNeighbour(ctx context.Context, service string) bool {
	own, known := ctx.Value(servicesKey{}).([]string)
	return known && !slices.Contains(own, service)
}
