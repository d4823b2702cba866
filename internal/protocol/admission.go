package protocol

import (
	"slices"
	"time"
)

// Slowness is contained before locks are taken. A transaction is refused if one of its services
// already has all that it can handle, or the coordinator has. And a service that is much slower
// than the others is asked first, so that they hold nothing while it thinks. Each of these limits
// is shared out by credential; see [pool].

// A service is what a coordinator knows of one participant.
type service struct {
	sessions   []*session // one for each replica
	detachedAt Time       // when it last lost one
	limit                 // on its unanswered Prepares
	number     int        // in the order in which services became known
	shares     pool       // of the admitted transactions that have a part in it
	keptLists  int        // past retention, because it has not settled them
	measures   ServiceMeasures
}

const (
	leastPerService, restingPerService = 32, 512
	leastInFlight, restingInFlight     = 512, 1024

	// Beyond payloadLimit only an account within its share is let in. maxPayloadsInFlight keeps any
	// one link's backlog within the transport's bound.
	payloadLimit, maxPayloadsInFlight = 16 << 20, 24 << 20

	// An epoch is crowded at twice its usual size. From then on one credential may add epochShare to
	// it, through all the members together, which is too little to have it closed early. The last
	// quarter of that is kept for recoveries.
	crowdedEpoch, epochShare = 1 << 12, 1 << 16

	// slowVote is the wait below which asking services in turn would cost more than it saves.
	slowVote = 15 * time.Millisecond

	retryAfterPause = 100 * time.Millisecond
)

func (a *Acceptor) service(name string) *service {
	svc := a.services[name]
	if svc == nil {
		svc = &service{limit: newLimit(leastPerService, restingPerService), number: len(a.services)}
		a.services[name] = svc
		a.noteTag(name)
	}
	return svc
}

func (svc *service) attach(s *session) { svc.sessions = append(svc.sessions, s) }

func (svc *service) detach(now Time, s *session) {
	svc.sessions = slices.DeleteFunc(svc.sessions, func(x *session) bool { return x == s })
	svc.detachedAt = now
	if s.suspect {
		svc.detachedAt = s.suspectSince
	}
}

// route picks the replica that prepares a transaction, or nil if the service is away. A session
// that has only just fallen silent is still worth a try: most likely it is a moment's stall.
func (svc *service) route(now Time, id ID) (fallback *session) {
	for i := range svc.sessions {
		switch s := svc.sessions[(i+int(id.Digest[0]))%len(svc.sessions)]; {
		case s.leaving:
		case !s.suspect:
			return s
		case now-s.suspectSince < serviceWait:
			fallback = s
		}
	}
	return fallback
}

// routeUnderWay is route for a transaction that another coordinator may have begun. A replica that
// is leaving takes nothing new, but stays for the very purpose of finishing what it holds.
func (svc *service) routeUnderWay(now Time, id ID) *session {
	if s := svc.route(now, id); s != nil {
		return s
	}
	for _, s := range svc.sessions {
		if s.leaving && (!s.suspect || now-s.suspectSince < serviceWait) {
			return s
		}
	}
	return nil
}

// awayFor is how long ago a service that cannot be reached last could.
func (svc *service) awayFor(now Time) time.Duration {
	since := svc.detachedAt
	for _, s := range svc.sessions {
		if s.suspect {
			since = max(since, s.suspectSince)
		}
	}
	return now - since
}

// Why a client's request names a service in vain.
const (
	mayNotAddress = "this client's credential may not address it"
	noSuchService = "the acceptors know of no credential for it: check the name, or issue one and start the service"
)

// validate checks that a transaction is what its id says, and that its sender may submit it.
func (a *Acceptor) validate(from *session, m Submit, roster Roster) ([]part, *Refusal) {
	invalid := func(service, reason string) ([]part, *Refusal) {
		return nil, &Refusal{ID: m.ID, Why: Why{Invalid, service, reason}}
	}
	if err := CheckOps(m.Ops); err != nil {
		return invalid("", err.Error())
	}
	if roster.ID(m.ID.Epoch) != m.ID {
		return invalid("", "the id does not match the transaction")
	}
	parts := make([]part, len(m.Ops))
	for i, op := range m.Ops {
		parts[i] = part{Op: op, service: a.services[op.Service]}
		if !from.mayAddress(op.Service) {
			a.misconduct.Forbidden++
			return invalid(op.Service, mayNotAddress)
		}
		if parts[i].service == nil {
			return invalid(op.Service, noSuchService)
		}
	}
	return parts, nil
}

// admit decides, before anybody takes a lock, whether we will coordinate a valid transaction. It
// returns nil if we will.
func (a *Acceptor) admit(from *session, m Submit, parts []part) *Refusal {
	refuse := func(cause Cause, service, reason string, retryAfter time.Duration) *Refusal {
		return &Refusal{m.ID, Why{cause, service, reason}, retryAfter}
	}
	// A submission opens only an epoch that exists and is not overdue. Any other must be free to leave memory.
	s, n := a.series[m.ID.Epoch.Series], m.ID.Epoch.Number
	switch {
	case s != nil && (n < a.overdueBelow(s) || s.Closed.has(n)):
		return refuse(Stale, "", "", 0)
	case s == nil || n >= s.Reach:
		return refuse(NoQuorum, "", "", retryAfterPause)
	}
	e := a.openEpoch(m.ID.Epoch)
	switch {
	case e != nil && e.sealed():
		return refuse(Stale, "", "", 0)
	case e == nil, !a.notice.Serving, !a.hasMajority() && !a.hadMajorityJustNow(): // the notice lags by up to a turn
		return refuse(NoQuorum, "", "", retryAfterPause)
	case !a.canDecideIn(s):
		return refuse(Stale, "", "", 0)
	case !a.mayAddTo(e, from.account, epochShare*3/4):
		a.turnAway(from.account, &a.rationed.Submissions)
		return refuse(Stale, "", "", 0)
	case a.sheds(from.account, m), !a.hasRoom(from.account, m):
		return refuse(Busy, "", "", retryAfterPause)
	}
	for _, p := range parts {
		if !a.mayAsk(p.service, m) {
			// The longer that it has been away, the longer it is likely to stay so.
			return refuse(Unreachable, p.Service, "", min(max(p.service.awayFor(a.now), retryAfterPause), OutageAfter))
		}
		if a.shedsFor(p.service, from.account, m) || !p.service.hasRoom(from.account, m) {
			return refuse(Busy, p.Service, "", max(p.service.expected(a.now), minRound))
		}
	}
	return nil
}

// mayAsk reports whether a service is within reach for a transaction. If it has just fallen silent,
// it may be only our link to it that has failed. So the first choice of coordinator passes a new
// transaction on, if there is anybody to take it, and the next gives it a try.
func (a *Acceptor) mayAsk(svc *service, m Submit) bool {
	if m.Again {
		return svc.routeUnderWay(a.now, m.ID) != nil
	}
	s := svc.route(a.now, m.ID)
	passOn := m.ID.Epoch.Series.Opener() == a.cfg.Self && a.cfg.Size > 1
	return s != nil && !(s.suspect && passOn)
}

// allowance is how far into a limit a transaction may go, in eighths. One that has failed over
// may hold locks already, so it comes before new ones.
func allowance(m Submit) int {
	if m.Again {
		return 16
	}
	return 8
}

// hasRoom applies the coordinator's own limits.
func (a *Acceptor) hasRoom(acct *account, m Submit) bool {
	l, bytes := &a.load, m.payloadBytes()
	switch total := l.bytes.total + bytes; {
	case total > maxPayloadsInFlight, total > payloadLimit && !l.bytes.withinShare(acct.bytes, bytes, payloadLimit):
		return false
	case !a.mayCoordinate(acct):
		return false
	}
	return l.allows(allowance(m)) || l.shares.withinShare(acct.inFlight, 1, l.max)
}

func (a *Acceptor) mayCoordinate(acct *account) bool {
	p := &a.load.coordinations
	return p.total < maxCoordinations || p.total < 2*maxCoordinations && p.withinShare(acct.coordinations, 1, maxCoordinations)
}

func (svc *service) hasRoom(acct *account, m Submit) bool {
	if svc.keptLists >= maxKeptLists {
		return false
	}
	return svc.allows(allowance(m)) || svc.shares.withinShare(*acct.partOf(svc), 1, svc.max)
}

// partOf is an account's part of a service's pool.
func (acct *account) partOf(svc *service) *int {
	if missing := svc.number + 1 - len(acct.atService); missing > 0 {
		acct.atService = append(acct.atService, make([]int, missing)...)
	}
	return &acct.atService[svc.number]
}

func (e *epoch) crowded() bool { return e.size()+len(e.coordinations) >= crowdedEpoch }

// mayAddTo reports whether an account has yet to use this member's part of a share of an epoch.
func (a *Acceptor) mayAddTo(e *epoch, acct *account, share int) bool {
	return !e.crowded() || acct.crowding[e.name] < share/a.cfg.Size
}

func (acct *account) addTo(e *epoch, weight int) {
	if e.crowded() {
		acct.crowding[e.name] += weight
	}
}

// load is what a coordinator has admitted.
type load struct {
	limit                     // on transactions, leaving out those that wait for a slow service
	shares               pool // of the same
	bytes, coordinations pool
}

// enter counts a transaction that was admitted, and picks the services to ask first.
func (a *Acceptor) enter(c *coordination, from *session) {
	var slowest time.Duration
	for _, p := range c.parts {
		slowest = max(slowest, p.service.expected(a.now))
	}
	for i, p := range c.parts {
		if slowest >= slowVote && p.service.expected(a.now) < slowest/4 {
			c.deferred |= 1 << i
		}
	}
	c.payer, c.limited, c.enteredAt = from.account, c.deferred == 0, a.now
	c.payer.addTo(c.epoch, weigh(c.knownServices()))
	a.charge(c, +1)
	if c.limited {
		a.load.begin(a.now)
	} else {
		a.stats.SlowFirst++
	}
}

// leave undoes enter, or admitRecovery.
func (a *Acceptor) leave(c *coordination) {
	if a.chargeRecovery(c); c.payer == nil {
		return
	}
	for i := range c.parts {
		if p := &c.parts[i]; p.awaited {
			p.service.abandon(a.now, c.why.Cause == Timeout)
		}
	}
	a.charge(c, -1)
	if c.limited {
		a.load.answered(a.now, a.now-c.enteredAt)
	}
}

// makeRoom turns a transaction that has waited too long for a participant's answer into a recovery.
// That may last until the service is started again, and must not keep new transactions out.
func (a *Acceptor) makeRoom(c *coordination) {
	if c.payer == nil || a.now-c.askedAt < OutageAfter {
		return
	}
	a.leave(c)
	c.reservation, c.payer, c.parts = reservation{asker: c.payer, in: c.id.Epoch}, nil, nil
	a.reserve(c.reservation, +1)
}

// charge adds a transaction to its submitter's part of each pool, or takes it off.
func (a *Acceptor) charge(c *coordination, sign int) {
	acct := c.payer
	a.load.coordinations.add(&acct.coordinations, sign)
	a.load.bytes.add(&acct.bytes, sign*c.bytes)
	if c.limited {
		a.load.shares.add(&acct.inFlight, sign)
	}
	for _, p := range c.parts {
		p.service.shares.add(acct.partOf(p.service), sign)
	}
}
