// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"

	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// Verdicts tells a store whether it has gone back in time, which it cannot know by itself. The methods must not block.
// What they write must be durable by the end of the next Sync.
type Verdicts interface {
	Recorded // since a wrapper may hide the store's own method
	// LacksNothing comes when the store may begin work for some of its services.
	LacksNothing(services []string)
	// LossAccepted comes before that, if an operator has accepted whatever it has lost; see [identity.Tenure.Rank].
	// It is whole if it moves to another cluster, and the operator has said that it is no backup.
	LossAccepted(services []string, rank uint64, whole bool)
}

type verdictsKey struct{}

// FollowVerdicts is for a store's Identity to call, with its context.
func FollowVerdicts(ctx context.Context, v Verdicts) {
	if follower, ok := ctx.Value(verdictsKey{}).(*Verdicts); ok {
		*follower = v
	}
}

// tellOfWord tells the store of a word only once, since the setting may stay for many restarts.
func (p *Participant) tellOfWord(ctx context.Context, word identity.Word) error {
	if p.verdicts == nil {
		return nil
	}
	told := p.markOf(word)
	told.Number++
	if has, err := p.hasMark(ctx, told); has || err != nil {
		return err
	}
	p.verdicts.LossAccepted(p.host.Services, p.tenure.Rank(word.Generation()), false)
	return p.raise(ctx, told)
}
