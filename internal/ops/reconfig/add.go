package reconfig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// errNumberTaken means that other machines were added under the same group number first.
var errNumberTaken = errors.New("other machines have been added under this group's number")

// Add brings a newly formatted group into service. It waits for the machines to be started, and
// returns once clients are sending them transactions.
func (o *Operator) Add(ctx context.Context, members []config.Acceptor) error {
	id, majority := members[0].Group(), quorum.Majority(len(members))
	o.Client.Introduce(members)
	return o.repeat(ctx, func(s survey) (bool, error) {
		g, known := s.Group(id)
		for m, host := range g.Hosts {
			if len(g.Hosts) != len(members) || host.Generation == members[m].Generation && host.Address != members[m].Address {
				return false, refuse("%w, %d", errNumberTaken, id)
			}
		}
		switch {
		case g.Stage > protocol.Active:
			return false, refuse("group %d is %s, and never serves again", id, g.Stage)
		case admin.Count(s.Acceptors, id, func(st *admin.Status) bool { return st.Epoch != "" }) >= majority:
			o.say("active", "group %d is taking transactions", id)
			return true, nil
		case !known || s.serving(id) < majority:
			o.say("starting", "%d of group %d's %d acceptors are serving; waiting for %d", s.serving(id), id, len(members), majority)
		case g.Stage == protocol.Active:
			o.Client.Amend(ctx, g)
		default:
			return false, o.admit(ctx, s, g)
		}
		return false, nil
	})
}

// checkSize refuses a group that some acceptor would ignore. Its own group could then never finish retiring.
func (s survey) checkSize(size int) error {
	for _, a := range s.Acceptors {
		if a.View != nil && !a.View.AnyGroupSize && s.Size(a.Group()) != size {
			return refuse("acceptor %d runs a release in which all groups have one size; upgrade every acceptor, service and client first", a.Acceptor)
		}
	}
	return nil
}

// admit makes a joining group active, if nothing stands in the way.
func (o *Operator) admit(ctx context.Context, s survey, g protocol.Group) error {
	if late := o.lateServices(s, g.ID); len(late) > 0 {
		o.say("connecting", "waiting for %d services to connect to group %d: %s", len(late), g.ID, someOf(late))
		return nil
	}
	// An acceptor holds to the first claim on a number that it hears of, so no two claims can
	// both get a majority of one group.
	saved := o.Client.Amend(ctx, g)
	for _, other := range inService(o.Client.Layout()) {
		claims := admin.Count(saved, other, func(theirs *admin.Groups) bool {
			claim, ok := theirs.Layout().Group(g.ID)
			return ok && claim.Token == g.Token
		})
		if claims < o.Client.Majority(other) {
			o.say("enrolling", "waiting for a majority of group %d to record group %d", other, g.ID)
			return nil
		}
	}
	if _, err := s.anyServing(); err != nil {
		o.say("enrolling", "waiting for an acceptor of the cluster to answer")
		return nil
	}
	if o.cancelled != nil && o.cancelled() {
		return refuse("group %d is being cancelled, but its machines have been started: run this again to finish adding it", g.ID)
	}
	if announced, err := o.announceActivation(ctx, g); !announced {
		return err
	}
	o.say("activating", "the services have connected to group %d", g.ID)
	g.Stage = protocol.Active
	o.Client.Amend(ctx, g)
	return nil
}

// announceActivation reports whether a majority of each group in service has saved a notice that a group may be active.
// The activation itself may reach only the group's own members, and replace must not take it for joining then.
func (o *Operator) announceActivation(ctx context.Context, g protocol.Group) (bool, error) {
	if o.sign == nil {
		return true, nil
	}
	notice := pki.Activating(uint16(g.ID), g.Token)
	list, err := o.sign(ctx, notice)
	if err != nil {
		return false, err
	}
	saved := o.Client.Trust(ctx, list.Signed)
	for _, other := range inService(o.Client.Layout()) {
		if admin.Count(saved, other, func(theirs *admin.Trust) bool {
			t, err := pki.ParseTrust(list.Cluster, theirs.Signed, nil)
			return err == nil && t.Revokes(notice)
		}) < o.Client.Majority(other) {
			o.say("enrolling", "waiting for a majority of group %d to record that group %d is ready", other, g.ID)
			return false, nil
		}
	}
	return true, nil
}

// lateServices are those that an active group can reach, and a majority of this one cannot.
func (o *Operator) lateServices(s survey, id protocol.GroupID) []string {
	wanted, reached := map[string]bool{}, map[string]int{}
	for _, a := range s.Acceptors {
		if a.View == nil {
			continue
		}
		g, _ := s.Group(a.Group())
		for _, service := range a.View.Services {
			if service.Connected && a.Group() == id {
				reached[service.Name]++
			} else if service.Connected && g.Stage == protocol.Active {
				wanted[service.Name] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(wanted)), func(name string) bool { return reached[name] >= o.Client.Majority(id) })
}

func someOf(names []string) string {
	const shown = 5
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
