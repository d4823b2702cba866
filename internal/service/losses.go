// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// commitLacked is Commit for a part that the store has been found to lack. If it is another service's, our floors are about to
// hide that, so the loss is noted in the store first.
func (p *Participant) commitLacked(ctx context.Context, part protocol.Part) error {
	if err := p.cfg.Store.Commit(ctx, publicPart(part)); err != nil && !errors.Is(err, api.ErrLost) {
		return err
	}
	if has, err := p.hasPart(ctx, part); has || err != nil {
		return err
	}
	if slices.Contains(p.host.Services, part.Service) {
		return cmp.Or(p.checkLoss(), api.ErrLost)
	}
	mark := identity.LossMark(part)
	if noted, err := p.hasMark(ctx, mark); noted || err != nil {
		return err
	}
	p.warnings.warn(p.logger, "the store lacks a committed part of another service, which will be refused if it is started on this store", "tx", part.ID, "service", part.Service)
	return p.raise(ctx, mark)
}
