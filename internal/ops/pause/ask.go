package pause

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/transport"
)

const (
	// pollInterval is how soon a question is first asked again. The gap then doubles, up to flow.RetryInterval.
	pollInterval = 4 * time.Millisecond
	// renewInterval is how often the order is repeated.
	renewInterval = protocol.PauseNoticeInterval / 2
	// A pause can outlive an acceptor only if more than a wide quorum gave their first stamps. So the first round, for
	// which no work waits, gives every member surveyWait. Later ones give that only to a member that is needed, and
	// stragglerWait to the others that have answered so far.
	surveyWait, stragglerWait = 3 * time.Second, flow.OutageAfter
	// maxAnswers may wait to be read. Any more are dropped, and asked for again.
	maxAnswers = 4096
)

// A link is the operator's machine. It keeps the pause's lease, and hands answers over.
type link struct {
	routing.Router
	order    protocol.PauseOrder
	renewDue protocol.Time
	answers  chan answer
}

// An answer is a store's response, or else an acceptor's report with its tag.
type answer struct {
	from protocol.AcceptorID
	protocol.Response
	report *protocol.PauseReport
}

func (l *link) Connected(now protocol.Time, p protocol.Peer, who protocol.Identity) {
	l.Router.Connected(now, p, who)
	l.renewDue = now // one that has restarted should hear of the pause before it serves
}

func (l *link) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	a := answer{from: l.Hear(now, from, m)}
	switch m := m.(type) {
	case protocol.Response:
		a.Response = m
	case protocol.PauseReport:
		a.Tag, a.report = m.Tag, &m
	}
	if a.Tag != 0 && a.from != routing.Nobody && len(l.answers) < maxAnswers {
		l.answers <- a
	}
}

func (l *link) Tick(now protocol.Time) protocol.Time {
	if now >= l.renewDue {
		l.renewDue = now + renewInterval
		l.sendOrder(0)
	}
	return l.renewDue
}

func (l *link) reachable() []protocol.AcceptorID {
	return slices.DeleteFunc(slices.Clone(l.Online), func(a protocol.AcceptorID) bool { return l.ContactOf(a).Suspect() })
}

func (l *link) sendOrder(tag uint64) {
	order := l.order
	order.Tag = tag
	for _, a := range l.Online {
		l.Send(a, order)
	}
}

// An operator asks the questions of one pause, from one goroutine.
type operator struct {
	runner   *node.Runner
	link     *link
	services []string
	vouchers func(size int) int // how many of a group must vouch

	// All that the acceptors have reported.
	layout protocol.Layout
	stores map[string]bool

	absent        []protocol.AcceptorID                        // not waited for
	first, latest map[protocol.AcceptorID]protocol.PauseReport // of step 1, and of the last round
	firstLayout   protocol.Layout
}

func connect(ctx context.Context, p *config.Profile, services []string, vouchers func(int) int) (*operator, error) {
	keyring := config.NewKeyring(p, transport.EnvFrom(ctx).WallClock)
	n := node.New(transport.Config{TLS: keyring.TLS(), Logger: slog.Default()})
	l := &link{
		Router: routing.New(p.GroupSize, n, func() {}), answers: make(chan answer, maxAnswers),
		order: protocol.PauseOrder{ID: rand.Uint64(), Serial: 1, Services: services},
	}
	n.Guard(keyring)
	n.Attach(l)
	runner, err := n.Run(ctx, "", p.Acceptors, n.Step)
	return &operator{runner: runner, link: l, services: services, vouchers: vouchers, stores: map[string]bool{}}, err
}

func (o *operator) setHold(hold bool) {
	o.runner.Do(func(time.Duration) {
		o.link.order.Serial++
		o.link.order.Hold = hold
	})
}

// ask calls send in a turn, again and again, and take with each answer, until done or the context's end. The
// tag is new, so every answer that is taken was given after ask was called.
func (o *operator) ask(ctx context.Context, send func(tag uint64) func(time.Duration), take func(answer), done func() bool) bool {
	tag, again := rand.Uint64()|1, time.After(0)
	for gap := pollInterval; !done(); {
		select {
		case <-ctx.Done():
			return false
		case <-again:
			o.runner.Do(send(tag))
			again, gap = time.After(gap), min(2*gap, flow.RetryInterval)
		case a := <-o.link.answers:
			if a.Tag == tag {
				take(a)
			}
		}
	}
	return true
}

// askAcceptors gets reports from a wide quorum of each group, and from any other that is prompt or may be needed.
func (o *operator) askAcceptors(ctx context.Context) error {
	wait := stragglerWait
	if o.latest == nil {
		wait = surveyWait
	}
	o.latest = map[protocol.AcceptorID]protocol.PauseReport{}
	began := time.Now()
	answered := func(a protocol.AcceptorID) bool { _, ok := o.latest[a]; return ok }
	o.ask(ctx, func(tag uint64) func(time.Duration) {
		return func(time.Duration) { o.link.sendOrder(tag) }
	}, func(a answer) {
		if r := a.report; r != nil {
			o.latest[a.from] = *r
			o.layout, _ = o.layout.Merge(r.Layout)
			for _, name := range r.Stores {
				o.stores[name] = true
			}
		}
	}, func() bool {
		_, tooFew := o.lacksMajority(answered)
		_, narrow := o.lacksQuorum(o.vouchers, answered)
		_, doubt := o.lacksQuorum(o.vouchers, o.vouches)
		if waited := time.Since(began); !narrow && waited >= wait || !tooFew && waited >= surveyWait {
			o.absent = append(o.absent, o.awaited()...)
		}
		return !tooFew && (!doubt || len(o.awaited()) == 0)
	})
	if g, lacking := o.lacksMajority(answered); lacking {
		return fmt.Errorf("no majority of group %d answered", g)
	} else if g, lacking := o.lacksQuorum(o.vouchers, answered); lacking {
		var silent []protocol.AcceptorID
		for m := range protocol.Member(o.layout.Size(g)) {
			silent = append(silent, g.Acceptor(m))
		}
		return fmt.Errorf("acceptors %v did not answer, and %w", slices.DeleteFunc(silent, answered), errNarrow)
	}
	return nil
}

var errNarrow = errors.New("a pause needs every acceptor of a group of three or five: start or replace them first")

// awaited returns the members that have yet to report in this round, unless they were given up on before.
func (o *operator) awaited() (all []protocol.AcceptorID) {
	for _, g := range o.layout.Groups {
		for m := range protocol.Member(len(g.Hosts)) {
			a := g.ID.Acceptor(m)
			if _, has := o.latest[a]; !has && g.Stage != protocol.Retired && !slices.Contains(o.absent, a) {
				all = append(all, a)
			}
		}
	}
	return all
}

// askStores waits until each store has answered, and if it must be empty, has said that it is. An acceptor that is cut off may
// relay to a process whose store has been superseded, so that takes an answer through a majority of each group.
func (o *operator) askStores(ctx context.Context, empty bool) error {
	type question struct {
		store string
		via   protocol.AcceptorID
	}
	awaited, answered, sent := map[string]error{}, map[question]bool{}, 0
	for name := range o.stores {
		awaited[name] = errSilent
	}
	counts := shardCounts{}
	var moving error // is not waited for, since the pause itself holds a move back
	if o.ask(ctx, func(tag uint64) func(time.Duration) {
		sent++
		names, answered, turn := slices.Collect(maps.Keys(awaited)), maps.Clone(answered), sent
		return func(time.Duration) {
			for _, via := range o.link.reachable() {
				for _, name := range names {
					if !answered[question{name, via}] {
						o.link.Send(via, protocol.Request{Tag: tag, Service: name, Affinity: uint16(turn)})
					}
				}
			}
		}
	}, func(a answer) {
		if awaited[a.Service] == nil {
			return
		}
		if err := objection(a, empty); err == shard.ErrMoving {
			moving = fmt.Errorf("the service %s %w", a.Service, err)
			return
		} else if err != nil {
			if a.Why == nil || awaited[a.Service] == errSilent { // the service's own word explains more
				awaited[a.Service] = err
			}
			return
		}
		answered[question{a.Service, a.from}] = true
		counts.note(a)
		if _, tooFew := o.lacksMajority(func(via protocol.AcceptorID) bool { return answered[question{a.Service, via}] }); !tooFew {
			delete(awaited, a.Service)
		}
	}, func() bool { return len(o.needed(awaited, counts)) == 0 || moving != nil }) {
		return moving
	}
	name := slices.Min(o.needed(awaited, counts))
	return fmt.Errorf("the service %s %w", name, awaited[name])
}

var errSilent = errors.New("does not answer through a majority of the acceptors")

// objection says why a store's answer does not count, if it does not.
func objection(a answer, empty bool) error {
	switch r, err := steps.DecodeReply(a.Body); {
	case a.Why != nil:
		return errors.New("is not connected, so its store cannot be checked: start it")
	case err != nil:
		return err
	case r.Failure != nil && r.Failure.Reason == shard.ErrMoving.Error():
		return shard.ErrMoving
	case r.Failure != nil && r.Failure.Reason == loss.ErrUnrepaired.Error():
		return loss.ErrUnrepaired
	case r.Failure != nil:
		return fmt.Errorf("cannot read its store: %s", printable.String(r.Failure.Reason))
	case r.Found && empty:
		var id keelwright.ID
		copy(id[:], r.Value)
		return fmt.Errorf("still holds a part: see `keelwright tx %s`", id)
	}
	return nil
}
