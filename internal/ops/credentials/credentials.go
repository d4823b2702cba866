// Package credentials is the operator's side of revoking credentials and of moving to a new CA.
// Each change asks the acceptors how things stand, has the authority sign a new trust list, saves
// the authority, and only then tells the acceptors. So one that is interrupted is simply run again.
//
// Issuing and rotating a profile need no acceptor, and are in package provision.
package credentials

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// An Operator speaks to a cluster with its authority, and so needs no credential of its own.
type Operator struct {
	Authority string        // the file
	Timeout   time.Duration // see [admin.Client]
}

// A Publication is how far a trust list has got.
type Publication struct {
	Version int64    `json:"version"`
	Saved   []uint16 `json:"saved_by"`
	Behind  []uint16 `json:"not_yet_saved_by"`

	layout protocol.Layout // as those told it whom the list does not revoke
}

// ask offers the acceptors a list, if there is one, and returns their views.
func (o Operator) ask(ctx context.Context, a *config.Authority, signed []byte) ([]admin.Answer[admin.Trust], error) {
	client, err := o.client(a)
	if err != nil {
		return nil, err
	}
	return client.Trust(ctx, signed), nil
}

func (o Operator) client(a *config.Authority) (*admin.Client, error) {
	envoy, err := a.Envoy()
	if err != nil {
		return nil, err
	}
	client, err := admin.NewClient(envoy)
	if err == nil {
		client.Timeout = o.Timeout
	}
	return client, err
}

// publish has change sign a new list, given how things stand, and tells the acceptors.
func (o Operator) publish(ctx context.Context, change func(*config.Authority, Ledger) error) (Publication, error) {
	var authority *config.Authority
	err := provision.Edit(ctx, o.Authority, func(a *config.Authority) error {
		authority = a
		views, err := o.ask(ctx, a, nil)
		if err != nil {
			return err
		}
		for _, answer := range views {
			if answer.View == nil {
				continue
			}
			if err := a.Learn(answer.View.Signed); err != nil {
				return err
			}
		}
		return change(a, newLedger(a, views))
	})
	if err != nil {
		return Publication{}, err
	}
	return o.tell(ctx, authority)
}

// tell fails unless a majority of each group saves the authority's list. Then an acceptor that
// missed it cannot serve without meeting one that has it.
func (o Operator) tell(ctx context.Context, a *config.Authority) (Publication, error) {
	trust := a.Trust()
	client, err := o.client(a)
	if err != nil {
		return Publication{}, err
	}
	views := client.Trust(ctx, trust.Signed)
	p, behind := Publication{Version: trust.Version, layout: client.Layout()}, map[protocol.GroupID]int{}
	for _, answer := range views {
		if answer.View != nil && bytes.Equal(answer.View.Signed, trust.Signed) {
			p.Saved = append(p.Saved, answer.Acceptor)
			continue
		}
		p.Behind = append(p.Behind, answer.Acceptor)
		if behind[answer.Group()]++; !majorityWithout(a, views, answer.Group(), behind[answer.Group()]) {
			why := cmp.Or(answer.Error, "it has another list")
			err = fmt.Errorf("the change is signed, but no majority of group %d has saved it: run this again (acceptor %d: %s)", answer.Group(), answer.Acceptor, why)
		}
	}
	return p, err
}

// majorityWithout reports whether a group has a majority without some of its members. An older copy of the authority
// may not know the group, but every member that the others have told of has been asked.
func majorityWithout(a *config.Authority, asked []admin.Answer[admin.Trust], g protocol.GroupID, members int) bool {
	size := a.SizeOf(g)
	if size == 0 {
		size = len(slices.DeleteFunc(slices.Clone(asked), func(answer admin.Answer[admin.Trust]) bool { return answer.Group() != g }))
	}
	return size-members >= quorum.Majority(size)
}
