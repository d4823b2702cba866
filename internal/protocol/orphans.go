package protocol

import "time"

// Anybody with a credential may ask about any id, and an acceptor cannot tell an invented one from
// that of a transaction which holds locks. To recover either costs a ballot, records at every member,
// and perhaps a veto at each participant. So recoveries are rationed by credential. A large burst is
// allowed, since after a blackout a service asks about all that it holds at once, but only a modest
// rate after that. A request that is ignored is repeated by its sender, to each member in turn.

var (
	// A recovery reserves its weight from both of these. It is charged to the first only if it ran a
	// ballot of its own, and to the second only if that may also have left a veto in some store.
	ballotRate = rate{burst: 1 << 14, interval: time.Second / 1024}
	vetoRate   = rate{burst: 1 << 14, interval: time.Second / 128}
)

const (
	// maxBareRecoveries bounds one account's recoveries that began with no roster. They are the likeliest
	// to wait for long, and must leave room for those that need not.
	maxBareRecoveries = 1 << 12

	// maxRecoveringEpochs bounds the epochs in which one account has recoveries, since each keeps its
	// whole epoch in memory.
	maxRecoveringEpochs = 256

	// An account may have this many epochs opened on its word alone, and this weight of recoveries in
	// them. An invented epoch never closes, so neither bound is renewed until the epoch proves real.
	maxAdopted, maxAdoptedWeight = 64, 1 << 14

	// maxEpochsAhead allows for gossip being late, in judging whether an epoch has begun.
	maxEpochsAhead = 8

	// A participant's promise raises a ballot by at most maxReportedStep at a time, and never past
	// maxReportedRound. The rounds are shared with the whole epoch, which needs some left to close.
	maxReportedStep, maxReportedRound = 1 << 12, 1 << 30
)

// recoveries is an account's share of them.
type recoveries struct {
	ballots, vetoes budget
	reserved        int // the weight of those under way
	bare            int
	recovering      map[Epoch]int // how many are under way in each
	adopted         map[Epoch]int // the weight in each
}

// A reservation is what a recovery holds of its asker's account.
type reservation struct {
	asker  *account // nil if the transaction was submitted
	weight int      // 0 if it was submitted and has become a recovery; see [Acceptor.makeRoom]
	bare   bool
	in     Epoch
}

// weigh is roughly the KiB that a transaction's ballot takes in an acceptor's memory.
func weigh(services []string) int {
	bytes := 0
	for _, name := range services {
		bytes += 16 + len(name)
	}
	return 1 + bytes/512
}

// admitRecovery returns a new coordination, or nil if we will not take up a request to recover a
// transaction. services is nil if the request came without a roster.
func (a *Acceptor) admitRecovery(from *session, id ID, services []string) *coordination {
	acct, r := from.account, reservation{from.account, weigh(services), services == nil, id.Epoch}
	adopt := a.unheardOf(id.Epoch)
	if adopt && r.bare && a.epoch(id.Epoch) == nil {
		return nil
	}
	if !a.mayRecover(from, r) || a.notBegun(id.Epoch) || adopt && !a.mayAdopt(acct, id.Epoch) {
		a.turnAway(acct, &a.rationed.Recoveries)
		return nil
	}
	e := a.adoptEpoch(id.Epoch)
	switch {
	case e == nil:
		return nil
	case r.bare && from.Role == RoleClient && a.ruined(e.series) && a.tagged[id.firstService()] == "":
		return nil // with no service to ask it would never end, and only a participant has a lock to show to the operator
	case !a.mayAddTo(e, acct, epochShare) && !e.knows(id.Digest):
		a.turnAway(acct, &a.rationed.Recoveries)
		return nil
	}
	if acct.addTo(e, r.weight); adopt {
		acct.adopted[id.Epoch] += r.weight
	}
	a.reserve(r, +1)
	c := a.newCoordination(e, id)
	c.reservation = r
	return c
}

func (a *Acceptor) mayRecover(from *session, r reservation) bool {
	acct := from.account
	left := min(acct.ballots.left(a.now, ballotRate), acct.vetoes.left(a.now, vetoRate)) - acct.reserved
	switch {
	case left < r.weight, r.bare && acct.bare >= maxBareRecoveries:
		return false
	case acct.recovering[r.in] == 0 && len(acct.recovering) >= maxRecoveringEpochs:
		return false
	case r.bare && from.Role == RoleClient:
		// A mere lookup holds no locks, so it leaves half of everything to those that may.
		return left > ballotRate.burst/2 && a.load.coordinations.total < maxCoordinations/2
	}
	return a.mayCoordinate(acct)
}

// notBegun reports whether an epoch's opener, which we can hear, has yet to mint in it. What was
// invented there would stay in memory for several times as long as in the current epoch.
func (a *Acceptor) notBegun(name Epoch) bool {
	s, opener := a.series[name.Series], name.Series.Opener()
	return s != nil && int(opener) < len(s.Seats) && !a.inherited(s.ID) && name.Number > s.Current+maxEpochsAhead &&
		a.reachable(opener) && a.group[opener].Boot == s.Seats[opener]
}

// mayAdopt reports whether we will believe an account that an epoch exists.
//
// A majority saved any epoch that does. So if all members have told us what they know, and at most
// F of them have ever been given a new disk, we would have heard of it or are about to.
func (a *Acceptor) mayAdopt(acct *account, name Epoch) bool {
	founders, others := 0, 0
	for i := range Member(a.cfg.Size) {
		switch {
		case !a.reachable(i) || i != a.cfg.Self && !a.disk.catalogsFrom().has(i):
		case a.group[i].holds(0):
			founders++
		default:
			others = min(others+1, a.cfg.Size/2)
		}
	}
	if founders+others >= a.cfg.Size && a.cfg.Size > 1 {
		return false
	}
	weight := 0
	for _, w := range acct.adopted {
		weight += w
	}
	return weight < maxAdoptedWeight && (acct.adopted[name] > 0 || len(acct.adopted) < maxAdopted)
}

// reserve takes a recovery's reservation, or gives it back.
func (a *Acceptor) reserve(r reservation, sign int) {
	a.load.coordinations.add(&r.asker.coordinations, sign)
	if r.asker.reserved += sign * r.weight; r.bare {
		r.asker.bare += sign
	}
	if r.asker.recovering[r.in] += sign; r.asker.recovering[r.in] == 0 {
		delete(r.asker.recovering, r.in)
	}
}

// chargeRecovery replaces the reservation of a coordination that has ended with what it cost.
func (a *Acceptor) chargeRecovery(c *coordination) {
	acct := c.asker
	if acct == nil {
		return
	}
	a.reserve(c.reservation, -1)
	if len(c.parts) > 0 || c.weight == 0 {
		return // it was admitted, as a new transaction is
	}
	if c.ownBallot().Owner == a.disk.currentBoot() {
		acct.ballots.spend(a.now, ballotRate, weigh(c.knownServices()))
	}
	if outcome, _ := c.epoch.outcome(c.id.Digest); c.inquiring && outcome != Committed {
		acct.vetoes.spend(a.now, vetoRate, 1)
	}
}

// outbidByParticipant acts on a service's word that it has promised a higher ballot. Each ballot
// that this begins may outbid the closing of the epoch, so the service is not heeded while the
// acceptors are likely to finish without it, and it pays for the ballot when it is.
func (a *Acceptor) outbidByParticipant(c *coordination, from *account, promised Ballot) {
	switch {
	case a.canGoWide(c.epoch.series) && a.now-c.askedAt < a.overdue(retryInterval):
	case from.ballots.left(a.now, ballotRate) <= 0 || c.highest.Round >= maxReportedRound:
		a.turnAway(from, &a.rationed.Reports)
	default:
		from.ballots.spend(a.now, ballotRate, 1)
		promised.Round = min(promised.Round, c.highest.Round+maxReportedStep)
		a.preempted(c, promised)
	}
}
