// Package pause gives an operator a time in which some services' stores agree, and no transaction changes them.
//
// The acceptors and the clients hold new work back, but nothing rests on that: one may be out of reach, restart, or be of an earlier
// release. Instead the pause is checked, before the operator's function and after it:
//
//  1. Each acceptor that answers gives a stamp, which changes if it accepts a commit for the services, or may have missed one.
//  2. Each store is then seen to hold no part and no copy of another shard's rows, and to have no restore left to repair. Any replica can tell, unless it has been superseded, so it is asked through a majority of each group.
//  3. A wide quorum of each group then still has the stamps of step 1.
//
// The second check compares with the same stamps. Take a transaction that ever commits. If an acceptor had accepted that by
// step 1, every part was prepared by then, and so was applied by the first step 2. Otherwise it was not chosen by the
// last step 2, for one of the majority that chose it would show a changed stamp. So no store has applied it.
// Nor has any held it, since only an outcome releases a part.
// A copy of a store may hold a part, but only of a transaction that has aborted.
//
// A majority would not do in step 3. An acceptor that is resumed from a snapshot has its old stamp back, and may be the
// only one that two majorities share. A wide quorum shares more with every majority than may have forgotten.
//
// journal/pause.md has the designs that lost.
package pause

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/internal/shard"
)

// A Result says how far a pause got.
type Result struct {
	Ran    bool          `json:"ran"`       // the function was called
	Held   bool          `json:"held"`      // and the stores agreed, and no transaction changed them, throughout
	Paused time.Duration `json:"paused_ns"` // for how long new work was held back
}

// releaseWait bounds the wait for the acceptors to let go. The lease ends the pause at any that does not hear.
const releaseWait = time.Second

// Run pauses the services, with all their shards, calls f, and lets go. Each of its waits may last for patience, unless that is 0.
// The error is nil only if the pause held.
func Run(ctx context.Context, p *config.Profile, services []string, patience time.Duration, f func()) (Result, error) {
	return run(ctx, p, services, patience, f, quorum.WideSize)
}

func run(
	ctx context.Context, p *config.Profile, services []string, patience time.Duration, f func(), vouchers func(int) int,
) (r Result, err error) {
	defer func() {
		if err != nil && r.Ran {
			err = fmt.Errorf("the pause may not have held, so do not rely on what the command copied or read: %w", err)
		} else if err != nil {
			err = fmt.Errorf("the command was not run: %w", err)
		}
	}()
	o, err := connect(ctx, p, services, vouchers)
	if err != nil {
		return r, err
	}
	defer o.runner.Close()
	if err := within(ctx, patience, o.askAcceptors); err != nil {
		return r, err
	}
	if err := within(ctx, patience, o.survey); err != nil {
		return r, err
	}

	began := time.Now()
	o.setHold(true)
	defer func() {
		o.setHold(false)
		_ = within(context.WithoutCancel(ctx), releaseWait, o.askAcceptors)
		r.Paused = time.Since(began)
	}()
	if err := within(ctx, patience, o.drain); err != nil {
		return r, err
	}
	r.Ran = true
	f()
	err = within(ctx, patience, o.check)
	r.Held = err == nil
	return r, err
}

func within(ctx context.Context, limit time.Duration, f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(limit, protocol.Never))
	defer cancel()
	return f(ctx)
}

// survey finds out, before anybody has to wait, whether a pause could be checked.
func (o *operator) survey(ctx context.Context) error {
	for _, name := range o.services {
		if service := shard.Service(name); service != name {
			return fmt.Errorf("%s is a shard, and only a whole service can be paused: name %s", name, service)
		} else if !o.stores[name] {
			return fmt.Errorf("no service named %q has ever run in this cluster", name)
		}
	}
	return o.askStores(ctx, false)
}

// drain waits until a check passes.
func (o *operator) drain(ctx context.Context) error {
	for why := errors.New("their transactions are still under way; `keelwright pending` says for whom they wait"); ; {
		o.first = nil
		err := o.askAcceptors(ctx)
		if errors.Is(err, errNarrow) { // work should not wait for an acceptor that is down
			return err
		}
		if err == nil && !slices.ContainsFunc(slices.Collect(maps.Values(o.latest)), func(r protocol.PauseReport) bool { return r.UnderWay > 0 }) {
			o.first, o.firstLayout = o.latest, o.layout
			if why = o.check(ctx); why == nil || errors.Is(why, shard.ErrMoving) {
				return why
			}
		}
		select {
		case <-ctx.Done():
			return why
		case <-time.After(pollInterval):
		}
	}
}

// check is steps 2 and 3.
func (o *operator) check(ctx context.Context) error {
	for asked := -1; asked < len(o.stores); { // a new shard may come to light
		asked = len(o.stores)
		if err := o.askStores(ctx, true); err != nil {
			return err
		}
		if err := o.askAcceptors(ctx); err != nil {
			return err
		}
	}
	if g, lacking := o.lacksQuorum(o.vouchers, o.vouches); lacking {
		var changes []string
		for m := range protocol.Member(o.layout.Size(g)) {
			if a := g.Acceptor(m); !o.vouches(a) {
				changes = append(changes, fmt.Sprintf("acceptor %d %s", a, o.change(a)))
			}
		}
		return errors.New(strings.Join(changes, "; "))
	}
	return nil
}

func (o *operator) vouches(a protocol.AcceptorID) bool { return o.change(a) == "" }

// change says why an acceptor's stamp is not that of step 1, if it is not.
func (o *operator) change(a protocol.AcceptorID) string {
	switch first, latest := o.first[a].PauseStamp, o.latest[a].PauseStamp; {
	case first.Began == 0 || latest.Began == 0:
		return "did not answer throughout"
	case first.Began != latest.Began:
		return fmt.Sprintf("restarted, or heard nothing of the pause for %v", protocol.PauseLease)
	case first.Commits != latest.Commits:
		return "accepted a commit"
	}
	return ""
}

// lacksMajority returns a group, unless it had retired by step 1, of which no majority counts.
func (o *operator) lacksMajority(counts func(protocol.AcceptorID) bool) (_ protocol.GroupID, found bool) {
	return o.lacksQuorum(quorum.Majority, counts)
}

func (o *operator) lacksQuorum(needed func(int) int, counts func(protocol.AcceptorID) bool) (protocol.GroupID, bool) {
	for _, g := range o.layout.Groups {
		if o.first == nil && g.Stage == protocol.Retired || o.firstLayout.Retired(g.ID) {
			continue
		}
		n := 0
		for m := range protocol.Member(len(g.Hosts)) {
			if counts(g.ID.Acceptor(m)) {
				n++
			}
		}
		if n < needed(len(g.Hosts)) {
			return g.ID, true
		}
	}
	// A group that is only joining may not have heard of the others.
	return 0, !slices.ContainsFunc(o.layout.Groups, func(g protocol.Group) bool { return g.Stage == protocol.Active })
}
