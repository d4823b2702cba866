package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/stores"
)

func serve(ctx context.Context, profile, kind, place string) error {
	s, err := stores.Open(ctx, kind, place, keelwright.Request.SetResult)
	if err != nil {
		return err
	}
	var served keelwright.Store = s
	if dir := os.Getenv(order.StallVariable); dir != "" {
		served = stalling{s.(keelwright.WorkStore), dir}
	}
	return errors.Join(keelwright.Serve(ctx, profile, served), s.Close())
}

// stalling is a store that cannot apply the outcomes of the transactions that a directory lists.
type stalling struct {
	keelwright.WorkStore
	dir string
}

func (s stalling) Commit(ctx context.Context, part keelwright.Part) error {
	return s.apply(ctx, part, s.WorkStore.Commit)
}

func (s stalling) Abort(ctx context.Context, part keelwright.Part) error {
	return s.apply(ctx, part, s.WorkStore.Abort)
}

func (s stalling) apply(ctx context.Context, part keelwright.Part, outcome func(context.Context, keelwright.Part) error) error {
	if _, err := os.Stat(filepath.Join(s.dir, part.Tx.String())); err == nil {
		return errors.New("this part is left for the next build")
	}
	return outcome(ctx, part)
}
