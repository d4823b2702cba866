package credentials

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// BeginRotation has everybody trust a second CA, which issues from then on, and names it. If next
// is nil, one is generated unless a rotation has begun.
func (o Operator) BeginRotation(ctx context.Context, next *pki.CA) (issuing pki.KeyID, p Publication, err error) {
	p, err = o.publish(ctx, func(a *config.Authority, _ Ledger) (err error) {
		if a.Rotating() && (next == nil || next.Key() == a.CA()) { // by a run that was interrupted
			issuing = a.CA()
			return nil
		}
		if next == nil {
			if next, err = pki.GenerateCA(); err != nil {
				return err
			}
		}
		issuing = next.Key()
		return a.BeginRotation(next)
	})
	return issuing, p, err
}

// FinishRotation shuts out all that the old CA signed, and names the CA that is left. It refuses
// while somebody depends on the old one, or may; with force, only if that is an acceptor, which
// nothing could then reach.
func (o Operator) FinishRotation(ctx context.Context, force bool) (issuing pki.KeyID, p Publication, err error) {
	p, err = o.publish(ctx, func(a *config.Authority, l Ledger) error {
		issuing = a.CA()
		if err := l.checkMoved(force); err != nil {
			return err
		}
		// The last list of a rotation may drop revocations, so it must not be signed in ignorance of one.
		if err := l.checkMajorities(a); err != nil {
			return err
		}
		return a.FinishRotation()
	})
	return issuing, p, err
}

func (l Ledger) checkMajorities(a *config.Authority) error {
	silent := map[protocol.GroupID]int{}
	for _, answer := range admin.Silent(l.Views) {
		if silent[answer.Group()]++; !majorityWithout(a, l.Views, answer.Group(), silent[answer.Group()]) {
			return fmt.Errorf("nothing was changed, since no majority of group %d answers: run this again (acceptor %d: %s)", answer.Group(), answer.Acceptor, answer.Error)
		}
	}
	return nil
}

func (l Ledger) checkMoved(force bool) error {
	var holders []string
	for _, e := range l.Entries {
		if e.State == External && !force {
			return fmt.Errorf("%s has an external certificate, and nothing shows whether its profile knows the new CA: hand out new profiles from `keelwright pem-profile`, then use --force", e.Holder)
		}
		if e.State != External && e.CA != l.CA && (e.InUse || e.State == Good) && (pki.IsAcceptor(e.Holder) || !force) {
			holders = append(holders, e.Holder)
		}
	}
	if len(holders) > 0 {
		return fmt.Errorf("these still depend on the old CA, so rotate or revoke them: %s", strings.Join(slices.Compact(holders), ", "))
	}
	if force {
		return nil
	}
	return l.checkAnswered()
}
