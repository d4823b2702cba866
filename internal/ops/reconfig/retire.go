package reconfig

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/protocol"
)

// confirmationRounds is how long a retired group's members get to confirm.
const confirmationRounds = int(10 * time.Second / roundInterval)

// Retire takes a group out of service, and returns once its machines are safe to switch off.
func (o *Operator) Retire(ctx context.Context, id protocol.GroupID) error {
	var change protocol.Group
	patience := confirmationRounds
	return o.repeat(ctx, func(s survey) (_ bool, err error) {
		g, _ := s.Group(id)
		if g.Stage == protocol.Retired {
			return o.successorKnows(ctx, s, id, &patience), nil
		}
		if change.Stage != protocol.Retiring {
			if change, err = o.planRetirement(s, id); err != nil {
				return false, err
			}
		}
		o.Client.Amend(ctx, change)
		var epochs, lists, inDoubt int
		for _, a := range s.Acceptors {
			if a.Group() == id && a.View != nil {
				epochs, lists = max(epochs, a.View.EpochsToClose), max(lists, a.View.ListsToHandOver)
				inDoubt = max(inDoubt, a.View.InDoubtInLostEpochs)
			}
		}
		switch successor := s.Successor(max(g.Successor, change.Successor), protocol.Retiring); {
		case g.Stage == protocol.Active:
			o.say("retiring", "group %d takes no new transactions; its successor is group %d", id, successor)
		case epochs > 0:
			o.say("closing", "%d epochs to close, once the ids already minted have had their time to be submitted", epochs)
		case inDoubt > 0:
			o.say("closing", "%d transactions are in doubt since a majority of the disks were lost; see `keelwright pending` and `keelwright force --help`", inDoubt)
		case s.serving(successor) < s.Size(successor):
			o.say("handing over", "waiting for %d of group %d's acceptors, and %d are serving", s.Size(successor), successor, s.serving(successor))
		case lists > 0:
			o.say("handing over", "%d lists of outcomes to copy to group %d", lists, successor)
		default:
			o.say("confirming", "waiting for group %d's acceptors to agree that nothing is left; %d are serving", id, s.serving(id))
		}
		return false, nil
	})
}

// planRetirement chooses the successor: the youngest group that is fit to be one, since that will
// itself be the last to retire.
func (o *Operator) planRetirement(s survey, id protocol.GroupID) (protocol.Group, error) {
	if _, err := s.anyServing(); err != nil {
		return protocol.Group{}, err
	}
	g, known := s.Group(id)
	switch {
	case !known:
		return g, refuse("there is no group %d", id)
	case g.Stage == protocol.Joining:
		return g, refuse("group %d is still joining; finish adding it first", id)
	case g.Stage == protocol.Active && s.serving(id) < o.Client.Majority(id):
		return g, refuse("group %d has %d acceptors serving, and needs %d to close its epochs", id, s.serving(id), o.Client.Majority(id))
	}
	reason := noSuccessor(s.Layout, id)
	for _, successor := range slices.Backward(s.Groups) {
		if successor.ID <= id || successor.Stage != protocol.Active {
			continue
		}
		if s.serving(successor.ID) >= o.Client.SizeOf(successor.ID) {
			g.Stage, g.Successor = protocol.Retiring, max(g.Successor, successor.ID)
			return g, nil
		}
		reason = refuse("group %d would be the successor, but has %d acceptors serving and needs %d to keep outcomes safe from a bad disk; repair or replace the others first", successor.ID, s.serving(successor.ID), o.Client.SizeOf(successor.ID))
	}
	if g.Stage == protocol.Retiring {
		return g, nil
	}
	return g, reason
}

// noSuccessor refuses to retire the youngest active group. Were an older one allowed as successor, two groups
// could retire into each other at once, and each leave its outcomes with machines that are going.
func noSuccessor(l protocol.Layout, id protocol.GroupID) error {
	advice := "To move off its machines, first give it a successor with `keelwright add`"
	if i := slices.IndexFunc(l.Groups, func(g protocol.Group) bool { return g.ID > id && g.Stage == protocol.Joining }); i >= 0 {
		advice = fmt.Sprintf("Group %d is still joining: finish its `keelwright add`, and run this again", l.Groups[i].ID)
	} else if i := slices.IndexFunc(l.Groups, func(g protocol.Group) bool { return g.ID < id && g.Stage == protocol.Active }); i >= 0 {
		advice += fmt.Sprintf(", perhaps on other ports of machines that are staying. Merely to have a group fewer, retire an older one, such as group %d", l.Groups[i].ID)
	}
	return refuse("a group hands over to a younger one, and no active group is younger than %d; nothing has changed\n%s", id, advice)
}

// successorKnows reports whether a majority of the successor have saved that the group has retired. Until
// then, switching it off could leave nobody to tell clients whom to ask. It also waits a while for the
// group's members to confirm. That cannot be for ever, since one that dies now can no longer be replaced.
func (o *Operator) successorKnows(ctx context.Context, s survey, id protocol.GroupID, patience *int) bool {
	successor := s.Successor(id, protocol.Retired)
	if admin.Count(o.Client.Amend(ctx), successor, func(theirs *admin.Groups) bool { return theirs.Layout().Retired(id) }) < o.Client.Majority(successor) {
		o.say("confirming", "waiting for group %d to hear that it now answers for group %d", successor, id)
		return false
	}
	// A member that did not know of the retirement missed nobody, so look again.
	if late := o.survey(ctx).unconfirmed(id, successor); len(late) > 0 {
		if *patience--; *patience > 0 {
			o.say("confirming", "waiting for acceptors %v to confirm that they have retired", late)
			return false
		}
		o.say("warning", "acceptors %v have not confirmed that they have retired, which takes them and all of group %d running; until they have, `keelwright force --commit` is refused for a disputed abort of group %d", late, successor, id)
	}
	o.say("retired", "group %d answers for group %d, whose machines are safe to switch off", successor, id)
	return true
}

// unconfirmed lists the members of a retired group whose confirmation some member of its successor lacks.
func (s survey) unconfirmed(id, successor protocol.GroupID) (late []protocol.AcceptorID) {
	for _, a := range s.Acceptors {
		if a.Group() == successor && a.View != nil {
			late = append(late, a.View.Unconfirmed...)
		}
	}
	slices.Sort(late)
	return slices.DeleteFunc(slices.Compact(late), func(a protocol.AcceptorID) bool { return a.Group() != id })
}
