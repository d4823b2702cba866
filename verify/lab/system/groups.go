package system

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/reconfig"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A Grower is a system that can have more than one group. Its methods run in the lab's own
// process, play the operator, and may run at once.
type Grower interface {
	// AddGroup returns once the group, whose acceptors the lab starts, takes transactions.
	AddGroup(ctx context.Context, nodes []Node, group int, say func(string)) error
	// RemoveGroup returns once the group is safe to switch off.
	RemoveGroup(ctx context.Context, nodes []Node, group int, say func(string)) (successor int, err error)
	// AwaitCaughtUp returns once every acceptor serves, and none lacks a list.
	AwaitCaughtUp(ctx context.Context, nodes []Node) error
}

// operatorPatience is short, since a paused acceptor holds up every round of a change for as long.
const operatorPatience = time.Second

// acceptorsOf lists the acceptors of the groups up to and including one.
func acceptorsOf(nodes []Node, lastGroup int) (acceptors []config.Acceptor) {
	for _, n := range nodes {
		if n.Kind == scenario.Acceptor && !n.Spare && n.Group <= lastGroup {
			acceptors = append(acceptors, config.Place(protocol.AcceptorID(acceptorID(n)), placeOf(n, nodes)))
		}
	}
	return acceptors
}

// placeOf is a node's address, and its zone if the run has several.
func placeOf(n Node, nodes []Node) string {
	if slices.ContainsFunc(nodes, func(n Node) bool { return n.Zone > 0 }) {
		return n.Address.String() + "@" + strconv.Itoa(n.Zone)
	}
	return n.Address.String()
}

func acceptorID(n Node) uint16 {
	return uint16(protocol.GroupID(n.Group).Acceptor(protocol.Member(n.Member)))
}

// OperatorOf is where the admin's profile is kept.
func OperatorOf(nodes []Node) Node {
	return Node{Process: scenario.Process{Name: "operator"}, Dir: nodes[0].Dir}
}

func operatorsClient(nodes []Node) (*admin.Client, error) {
	profile, err := config.Load(OperatorOf(nodes).Profile())
	if err != nil {
		return nil, err
	}
	client, err := admin.NewClient(profile)
	if err == nil {
		client.Timeout = operatorPatience
	}
	return client, err
}

// operate makes a change. One that is refused is tried again, since the reason is a fault that
// may pass.
func operate(ctx context.Context, nodes []Node, say func(string), change func(*reconfig.Operator) error) error {
	client, err := operatorsClient(nodes)
	if err != nil {
		return err
	}
	var step, refusal string
	o := &reconfig.Operator{Client: client, Report: func(p reconfig.Progress) {
		if p.Step != step {
			step = p.Step
			say(p.Detail)
		}
	}}
	for {
		if err = change(o); !errors.Is(err, reconfig.ErrRefused) {
			return err
		}
		if err.Error() != refusal {
			refusal = err.Error()
			say(refusal)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(operatorPatience / 4):
		}
	}
}

func (product) AddGroup(ctx context.Context, nodes []Node, group int, say func(string)) error {
	return operate(ctx, nodes, say, func(o *reconfig.Operator) error {
		return o.Add(ctx, config.InGroup(acceptorsOf(nodes, group), protocol.GroupID(group)))
	})
}

func (product) RemoveGroup(ctx context.Context, nodes []Node, group int, say func(string)) (successor int, err error) {
	err = operate(ctx, nodes, say, func(o *reconfig.Operator) error {
		if err := o.Retire(ctx, protocol.GroupID(group)); err != nil {
			return err
		}
		retired, _ := o.Client.Layout().Group(protocol.GroupID(group))
		successor = int(retired.Successor)
		return reseed(nodes, o.Client.Acceptors())
	})
	return successor, err
}

func (product) AwaitCaughtUp(ctx context.Context, nodes []Node) error {
	behind := func(a admin.Answer[admin.Status]) bool {
		return a.View == nil || !a.View.Serving || a.View.MissingLists > 0
	}
	return operate(ctx, nodes, nil, func(o *reconfig.Operator) error {
		// One that was only paused or cut off may have yet to hear what it lacks, so it takes two looks.
		for looks := 0; looks < 2; {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(operatorPatience / 2):
			}
			if looks++; slices.ContainsFunc(o.Client.Status(ctx), behind) {
				looks = 0
			}
		}
		return nil
	})
}

var reseeding sync.Mutex

// reseed hands out profiles that list acceptors which are staying, as `keelwright retire` asks.
func reseed(nodes []Node, acceptors []config.Acceptor) error {
	reseeding.Lock()
	defer reseeding.Unlock()
	for _, n := range append(slices.Clone(nodes), OperatorOf(nodes)) {
		if n.Kind == scenario.Acceptor {
			continue
		}
		p, err := config.Load(n.Profile())
		if err != nil {
			return err
		}
		p.SetAcceptors(acceptors)
		if err := p.Save(n.Profile() + ".new"); err != nil {
			return err
		}
		if err := os.Rename(n.Profile()+".new", n.Profile()); err != nil {
			return err
		}
	}
	return nil
}
