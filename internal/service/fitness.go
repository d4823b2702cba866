package service

import (
	"context"

	"github.com/keelwright/keelwright/internal/shard"
)

// Fitness is a store that may answer every call, and yet refuse all new work.
type Fitness interface {
	CheckFit(ctx context.Context) error
}

// unfitness follows a review that has succeeded. It returns why the store takes no new work, if so, for operators to see.
func (p *Participant) unfitness() error {
	switch {
	case p.sharding.InDoubt():
		return shard.ErrDoubt
	case p.cfg.Fitness != nil:
		return p.guard(func() error { return p.cfg.Fitness.CheckFit(p.ctx) })
	}
	return nil
}
