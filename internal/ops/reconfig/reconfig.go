// Package reconfig is the operator's side of adding a group, replacing a machine and retiring a
// group. Each is a loop that looks at the cluster, takes the next step and reports. It keeps no
// state, so one that is interrupted is simply run again; and all that it can do is move a fact of
// the layout forward, so two at once do no harm. Its refusals protect progress. Safety is the
// acceptors' business: see protocol/layout.go and protocol/acceptor/handover.go.
package reconfig

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// ErrRefused means that a change was not begun, for the reason that follows it.
var ErrRefused = errors.New("refused")

const roundInterval = 200 * time.Millisecond

// An Operator makes changes to a running cluster.
type Operator struct {
	Client *admin.Client  // with a Timeout, or one silent acceptor would stop the change
	Report func(Progress) // told whenever there is something new to say

	AcceptZoneRisk bool // allows a group that the loss of one zone would stop

	said Progress

	cancelled func() bool // reports whether the group that is being added has been withdrawn; may be nil

	sign func(context.Context, pki.KeyID) (*pki.Trust, error) // adds an entry to the authority's list; may be nil
}

// Progress is where a change has got to.
type Progress struct {
	Step   string `json:"step"`
	Detail string `json:"detail"`
}

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}

func (o *Operator) say(step, format string, args ...any) {
	if p := (Progress{step, fmt.Sprintf(format, args...)}); p != o.said {
		o.said = p
		o.Report(p)
	}
}

// repeat runs rounds until one is done or fails.
func (o *Operator) repeat(ctx context.Context, round func(survey) (done bool, err error)) error {
	for {
		if s := o.survey(ctx); ctx.Err() == nil {
			if done, err := round(s); done || err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("stopped before the change was complete, which does no harm; run it again to go on (%w)", context.Cause(ctx))
		case <-time.After(roundInterval):
		}
	}
}

// A survey is one look at every acceptor.
type survey struct {
	protocol.Layout
	Acceptors []admin.Answer[admin.Status]
}

// survey looks at the cluster.
func (o *Operator) survey(ctx context.Context) survey {
	answers := o.Client.Status(ctx)
	return survey{o.Client.Layout(), answers}
}

// serving is how many of a group's members can decide.
func (s survey) serving(g protocol.GroupID) int {
	return admin.Count(s.Acceptors, g, func(st *admin.Status) bool { return st.Serving })
}

func (s survey) status(id uint16) *admin.Status {
	if i := slices.IndexFunc(s.Acceptors, func(a admin.Answer[admin.Status]) bool { return a.Acceptor == id }); i >= 0 {
		return s.Acceptors[i].View
	}
	return nil
}

// anyServing returns the status of some acceptor that is serving, or says why there is none.
//
// A group that is joining does not count, unless no older one is left. It must then have been let
// in before, or the last of those would have had no successor, and it has lost every disk that said so.
func (s survey) anyServing() (*admin.Status, error) {
	for _, a := range s.Acceptors {
		g, _ := s.Group(a.Group())
		if inService := g.Stage != protocol.Joining || a.Group() == s.Acceptors[0].Group(); inService && a.View != nil && a.View.Serving {
			return a.View, nil
		}
	}
	return nil, refuse("no acceptor is serving, and only a running cluster can be changed; see `keelwright status`")
}

// inService lists the groups that decide transactions.
func inService(l protocol.Layout) (ids []protocol.GroupID) {
	for _, g := range l.Groups {
		if g.Stage == protocol.Active || g.Stage == protocol.Retiring {
			ids = append(ids, g.ID)
		}
	}
	return ids
}
