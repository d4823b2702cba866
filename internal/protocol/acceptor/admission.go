// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Slowness is contained before locks are taken. A transaction is refused if one of its services
// already has all that it can handle, or the coordinator has. And a service that is much slower
// than the others is asked first, so that they hold nothing while it thinks. Each of these limits
// is shared out by credential; see [flow.Pool].

// admission decides which new transactions and recoveries to take on, and charges them to credentials.
type admission struct {
	*env
	coordinator *coordinator
	takeover    *takeover
	ledger      *ledger
	peers       *peers
	minter      *minter

	accounts map[credential]*account
	load     load
	throttle flow.Throttle
}

const (

	// Beyond payloadLimit only an account within its share is let in. maxPayloadsInFlight keeps any
	// one link's backlog within the transport's bound.
	payloadLimit, maxPayloadsInFlight = 16 << 20, 24 << 20

	// An epoch is crowded at twice its usual size. From then on one credential may add epochShare to
	// it, through all the members together, which is too little to have it closed early. The last
	// quarter of that is kept for recoveries.
	crowdedEpoch, epochShare = 1 << 12, 1 << 16
)

// admit decides, before anybody takes a lock, whether we will coordinate a valid transaction. It
// returns nil if we will.
func (ad *admission) admit(from *session, m protocol.Submit, parts []part) *protocol.Refusal {
	refuse := func(cause protocol.Cause, service, reason string, retryAfter time.Duration) *protocol.Refusal {
		return &protocol.Refusal{ID: m.ID, Why: protocol.Why{Cause: cause, Service: service, Reason: reason}, RetryAfter: retryAfter}
	}
	// A submission opens only an epoch that exists and is not overdue. Any other must be free to leave memory.
	s, n := ad.ledger.series[m.ID.Epoch.Series], m.ID.Epoch.Number
	switch {
	case s != nil && (n < ad.ledger.overdueBelow(s) || s.Closed.Has(n)):
		return refuse(protocol.Stale, "", "", 0)
	case s == nil || n >= s.Reach:
		return refuse(protocol.NoQuorum, "", "", flow.RetryAfterPause)
	}
	e := ad.ledger.openEpoch(m.ID.Epoch)
	switch {
	case e != nil && e.ClosingBegun():
		return refuse(protocol.Stale, "", "", 0)
	case e == nil, !ad.minter.notice.Serving, !ad.peers.hasMajority() && !ad.peers.hadMajorityJustNow(): // the notice lags by up to a turn
		return refuse(protocol.NoQuorum, "", "", flow.RetryAfterPause)
	case !ad.peers.canDecideIn(s):
		return refuse(protocol.Stale, "", "", 0)
	case !ad.mayAddTo(e, from.account, epochShare*3/4):
		ad.reject(from.account, &ad.rationed.Submissions)
		return refuse(protocol.Stale, "", "", 0)
	case ad.sheds(from.account, m), !ad.hasRoom(from.account, m):
		return refuse(protocol.Busy, "", "", flow.RetryAfterPause)
	}
	for _, p := range parts {
		if !ad.mayAsk(p.service, m) {
			// The longer that it has been away, the longer it is likely to stay so.
			return refuse(protocol.Unreachable, p.Service, "", min(max(p.service.awayFor(ad.now), flow.RetryAfterPause), flow.OutageAfter))
		}
		if ad.shedsFor(p.service, from.account, m) || !p.service.hasRoom(from.account, m) {
			return refuse(protocol.Busy, p.Service, "", max(p.service.Expected(ad.now), flow.MinRound))
		}
	}
	return nil
}

// mayAsk reports whether a service is within reach for a transaction. If it has just fallen silent,
// it may be only our link to it that has failed. So the first choice of coordinator passes a new
// transaction on, if there is anybody to take it, and the next gives it a try.
func (ad *admission) mayAsk(svc *service, m protocol.Submit) bool {
	if m.Again {
		return svc.routeUnderWay(ad.now, m.ID) != nil
	}
	s := svc.route(ad.now, m.ID)
	passOn := m.ID.Epoch.Series.Opener() == ad.cfg.Self && ad.cfg.Size > 1
	return s != nil && !(s.suspect && passOn)
}

// allowance is how far into a limit a transaction may go, in eighths. One that has failed over
// may hold locks already, so it comes before new ones.
func allowance(m protocol.Submit) int {
	if m.Again {
		return 16
	}
	return 8
}

// hasRoom applies the coordinator's own limits.
func (ad *admission) hasRoom(acct *account, m protocol.Submit) bool {
	l, bytes := &ad.load, m.PayloadBytes()
	switch total := l.bytes.Total + bytes; {
	case total > maxPayloadsInFlight, total > payloadLimit && !l.bytes.WithinShare(acct.bytes, bytes, payloadLimit):
		return false
	case !ad.mayCoordinate(acct):
		return false
	}
	return l.Allows(allowance(m)) || l.shares.WithinShare(acct.inFlight, 1, l.Max)
}

func (ad *admission) mayCoordinate(acct *account) bool {
	p := &ad.load.coordinations
	return p.Total < flow.MaxCoordinations || p.Total < 2*flow.MaxCoordinations && p.WithinShare(acct.coordinations, 1, flow.MaxCoordinations)
}

func (svc *service) hasRoom(acct *account, m protocol.Submit) bool {
	if svc.keptLists >= maxKeptLists {
		return false
	}
	return svc.Allows(allowance(m)) || svc.shares.WithinShare(*acct.partOf(svc), 1, svc.Max)
}

// partOf is an account's part of a service's pool.
func (acct *account) partOf(svc *service) *int {
	if missing := svc.number + 1 - len(acct.atService); missing > 0 {
		acct.atService = append(acct.atService, make([]int, missing)...)
	}
	return &acct.atService[svc.number]
}

func (e *epoch) crowded() bool { return e.Size()+len(e.coordinations) >= crowdedEpoch }

// mayAddTo reports whether an account has yet to use this member's part of a share of an epoch.
func (ad *admission) mayAddTo(e *epoch, acct *account, share int) bool {
	return !e.crowded() || acct.crowding[e.name] < share/ad.cfg.Size
}

func (acct *account) addTo(e *epoch, weight int) {
	if e.crowded() {
		acct.crowding[e.name] += weight
	}
}

// load is what a coordinator has admitted.
type load struct {
	flow.Limit                     // on transactions, leaving out those that wait for a slow service
	shares               flow.Pool // of the same
	bytes, coordinations flow.Pool
}

// enter counts a transaction that was admitted, and picks the services to ask first.
func (ad *admission) enter(c *coordination, from *session) {
	var slowest time.Duration
	for _, p := range c.parts {
		slowest = max(slowest, p.service.Expected(ad.now))
	}
	for i, p := range c.parts {
		if slowest >= flow.SlowVote && p.service.Expected(ad.now) < slowest/4 {
			c.deferred |= 1 << i
		}
	}
	c.payer, c.limited, c.enteredAt = from.account, c.deferred == 0, ad.now
	c.payer.addTo(c.epoch, weigh(c.Services()))
	ad.charge(c, +1)
	if c.limited {
		ad.load.Begin(ad.now)
	} else {
		ad.stats.SlowFirst++
	}
}

// leave undoes enter, or admitRecovery.
func (ad *admission) leave(c *coordination) {
	if ad.chargeRecovery(c); c.payer == nil {
		return
	}
	for i := range c.parts {
		if p := &c.parts[i]; p.awaited {
			p.service.Abandon(ad.now, c.why.Cause == protocol.Timeout)
		}
	}
	ad.charge(c, -1)
	if c.limited {
		ad.load.Answered(ad.now, ad.now-c.enteredAt)
	}
}

// makeRoom turns a transaction that has waited too long for a participant's answer into a recovery.
// That may last until the service is started again, and must not keep new transactions out.
func (ad *admission) makeRoom(c *coordination) {
	if c.payer == nil || ad.now-c.askedAt < flow.OutageAfter {
		return
	}
	ad.leave(c)
	c.reservation, c.payer, c.parts = reservation{asker: c.payer, in: c.id.Epoch}, nil, nil
	ad.reserve(c.reservation, +1)
}

// charge adds a transaction to its submitter's part of each pool, or takes it off.
func (ad *admission) charge(c *coordination, sign int) {
	acct := c.payer
	ad.load.coordinations.Add(&acct.coordinations, sign)
	ad.load.bytes.Add(&acct.bytes, sign*c.bytes)
	if c.limited {
		ad.load.shares.Add(&acct.inFlight, sign)
	}
	for _, p := range c.parts {
		p.service.shares.Add(acct.partOf(p.service), sign)
	}
}

func (ad *admission) reviewThrottle() {
	connected, prompt := protocol.Members(1)<<ad.cfg.Self, protocol.Members(1)<<ad.cfg.Self
	for i, m := range ad.peers.members {
		if m.session == nil {
			continue
		}
		if connected.Add(protocol.Member(i)); !flow.Congested(ad.net, ad.now, m.session.peer) {
			prompt.Add(protocol.Member(i))
		}
	}
	ad.throttle.Adjust(ad.now, ad.peers.isMajority(connected) && !ad.peers.isMajority(prompt), ad.coordinator.coordinations.Len())
}

// sheds reports whether the coordinator is too far behind for a transaction. One that has failed
// over is never shed: it may hold locks, and to abort it costs more than to commit it.
func (ad *admission) sheds(acct *account, m protocol.Submit) bool {
	return !m.Again && !ad.throttle.Allows(ad.coordinator.coordinations.Len()) &&
		!ad.load.coordinations.WithinShare(acct.coordinations, 1, ad.throttle.Ceiling)
}

// shedsFor is the same for a service that is within reach.
func (ad *admission) shedsFor(svc *service, acct *account, m protocol.Submit) bool {
	return !m.Again && svc.InFlight >= flow.LeastWhenCongested && flow.Congested(ad.net, ad.now, svc.route(ad.now, m.ID).peer) &&
		!svc.shares.WithinShare(*acct.partOf(svc), 1, flow.LeastWhenCongested)
}
