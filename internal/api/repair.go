package api

import "context"

type repairKey struct{}

// InRepair is the context in which to prepare work that stands for a lost transaction's.
func InRepair(ctx context.Context, lost ID) context.Context {
	return context.WithValue(ctx, repairKey{}, lost)
}

// RepairOf returns the id that [InRepair] was given.
func RepairOf(ctx context.Context) (lost ID, is bool) {
	lost, is = ctx.Value(repairKey{}).(ID)
	return lost, is
}
