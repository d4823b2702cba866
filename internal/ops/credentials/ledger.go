package credentials

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// A Ledger joins what an authority has issued to what the acceptors see.
type Ledger struct {
	CA           pki.KeyID `json:"ca"` // the one that issues now
	Rotating     bool      `json:"rotating"`
	TrustVersion int64     `json:"trust_version"`
	AllAnswered  bool      `json:"all_answered"` // or more credentials may be in use
	Entries      []Entry   `json:"credentials"`  // by holder

	Views []admin.Answer[admin.Trust] `json:"-"`
}

// An Entry is one credential.
type Entry struct {
	pki.Credential
	State State `json:"state"`
	InUse bool  `json:"in_use"` // an acceptor holds it, or has a session with it

	replaced bool // whatever else has happened to it
}

// A State is the worst that has happened to a credential.
type State string

// The states.
const (
	Good     State = "good"
	Replaced State = "replaced" // its holder has been given another
	Expired  State = "expired"
	Revoked  State = "revoked"
	Unlisted State = "unlisted" // a trusted CA signed it, but not through this authority
	External State = "external" // the external issuer signed it
)

// Ledger asks the acceptors, and changes nothing.
func (o Operator) Ledger(ctx context.Context) (Ledger, error) {
	a, err := config.LoadAuthority(o.Authority)
	if err != nil {
		return Ledger{}, err
	}
	views, err := o.ask(ctx, a, nil)
	return newLedger(a, views), err
}

func newLedger(a *config.Authority, views []admin.Answer[admin.Trust]) Ledger {
	l := Ledger{CA: a.CA(), Rotating: a.Rotating(), TrustVersion: a.Trust().Version, AllAnswered: len(admin.Silent(views)) == 0, Views: views}
	inUse := map[pki.KeyID]pki.Credential{}
	for _, answer := range views {
		if answer.View != nil {
			for _, c := range answer.View.InUse {
				inUse[c.Key] = c
			}
		}
	}
	for _, issue := range a.Issued {
		e := Entry{Credential: issue.Credential, State: Good, replaced: issue.Replaced}
		switch {
		case a.Trust().Bars(e.Credential):
			e.State = Revoked
		case e.Expired(time.Now()):
			e.State = Expired
		case e.replaced:
			e.State = Replaced
		}
		_, e.InUse = inUse[e.Key]
		delete(inUse, e.Key)
		l.Entries = append(l.Entries, e)
	}
	for _, c := range inUse {
		e := Entry{Credential: c, State: Unlisted, InUse: true}
		if c.HolderID != "" {
			e.State = External
		}
		l.Entries = append(l.Entries, e)
	}
	slices.SortStableFunc(l.Entries, func(x, y Entry) int { return cmp.Compare(x.Holder, y.Holder) })
	return l
}

// checkAnswered names an acceptor whose sessions are unknown.
func (l Ledger) checkAnswered() error {
	if silent := admin.Silent(l.Views); len(silent) > 0 {
		return fmt.Errorf("acceptor %d did not say which credentials are in use (%s): wait for it, or use --force", silent[0].Acceptor, silent[0].Error)
	}
	return nil
}
