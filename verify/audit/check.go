//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// The promises that the record is held to. verify/audit/promises.md says where each is made.
const (
	oneOutcome     = "one-outcome"
	unanimous      = "unanimous"
	exactlyOnce    = "exactly-once"
	syncedVote     = "synced-vote"
	finalNo        = "final-no"
	nothingLost    = "nothing-lost"
	toldIsSaved    = "told-is-saved"
	nobodyAsked    = "nobody-asked"
	fairRefusal    = "fair-refusal"
	commitsAgain   = "commits-again"
	locksFreed     = "locks-freed"
	noFrozenLock   = "no-frozen-lock"
	answered       = "answered"
	answeredTypo   = "no-such-service" // either wait, for a transaction whose first service does not exist
	noNeedlessWait = "no-needless-wait"
	inTime         = "in-time"
	shutOut        = "shut-out"
	retained       = "retained"
	rightPayload   = "right-payload"
	honestAnswer   = "honest-answer"
	workOnce       = "work-once"
	lastResort     = "last-resort"
	drains         = "drains"
	catchesUp      = "catches-up"
	stallsCostTime = "stalls-cost-time"
	waitsASecond   = "waits-a-second"
	slowAlone      = "slow-alone"
	ticketOnce     = "ticket-once"
	keepsRunning   = "keeps-running"
	exercised      = "exercised"
)

// drainLimit is how long Serve says that it waits for outcomes, once asked to stop.
const drainLimit = 5 * time.Second

type violation struct{ promise, tx, detail string }

// A verdict is what a record shows. The counts say how much of a test it was.
type verdict struct {
	violations []violation
	counts     map[string]int
	// The longest that a lock stayed held, and a caller waited, once P4's conditions were met.
	slowestLock, slowestAnswer time.Duration
}

type transaction struct {
	event           // that began it
	events  []event // all the others
	outcome string
}

type checker struct {
	verdict
	*timeline
	retention time.Duration
	keysKept  time.Duration
	sharded   bool
	stores    map[string]string
	habits    habits
	booking   func(name string) booking
	end       time.Duration
	syncs     map[string][]event
	drains    map[string][]event
	boots     map[string][]time.Duration
	grants    map[string][]event       // of each service's keys
	epochs    map[string]time.Duration // when the first id of each was seen

	keysHeld    map[string]bool    // the services whose lists, at the end, could not show every lost key
	storeLosses map[string][]event // by service
	admissions  map[string][]event // each service's refusals, the operator's words, and the parts that it found lost

	bookings map[string][]*transaction // the commits of each
	runs     map[string][]string       // in the ledgers, by booking

	failedBegins []event
	upsets       []time.Duration // floods and restarts, which may leave a queue behind
	machine      []event         // the samples of how starved it was
}

func check(events []event, s settings) verdict {
	c := &checker{
		verdict:   verdict{counts: map[string]int{}},
		timeline:  newTimeline(events),
		retention: s.Retention,
		keysKept:  max(s.Retention, s.KeyRetention),
		sharded:   s.Sharded,
		stores:    s.Stores,
		habits:    s.Habits,
		booking:   s.booking,
		syncs:     map[string][]event{},
		drains:    map[string][]event{},
		boots:     map[string][]time.Duration{},
		grants:    map[string][]event{},
		epochs:    map[string]time.Duration{},

		storeLosses: map[string][]event{},
		admissions:  map[string][]event{},
	}
	byID, moves := map[string]*transaction{}, map[string]*transaction{}
	var all []*transaction
	revokedAt := forever
	for _, e := range events { // first, since a sample is written after the stretch that it describes
		if e.Kind == sampled {
			c.machine = append(c.machine, e)
		} else if e.Kind == turnedAway || e.Kind == admitted || e.Kind == lostPart {
			c.admissions[e.Node] = append(c.admissions[e.Node], e)
		}
	}
	for _, e := range events {
		c.end = e.At
		switch {
		case e.Kind == broke:
			c.fail(keepsRunning, "", "%s: %s", e.Node, e.Text)
		case e.Kind == synced:
			c.syncs[e.Node] = append(c.syncs[e.Node], e)
		case e.Kind == drained:
			c.drains[e.Node] = append(c.drains[e.Node], e)
			if took := e.At - e.Since; took > drainLimit+time.Second { // a second to close its store and exit
				c.fail(drains, "", "%s took %v to stop", e.Node, took)
			}
		case e.Kind == booted:
			c.boots[e.Node] = append(c.boots[e.Node], e.At)
			c.upsets = append(c.upsets, e.At)
		case e.Kind == flooded:
			c.upsets = append(c.upsets, e.Since)
		case e.Kind == caughtUp && e.Result == behind:
			c.fail(catchesUp, "", "status showed missing lists five seconds after every acceptor was serving%s", c.machineDuring(e.Since-goodSpell, e.Since))
		case e.Kind == jumped:
			c.upsets = append(c.upsets, e.Since)
			c.counts["clocks jumped"]++
		case e.Kind == leaked:
			c.fail(keptSecret, "", "%s", e.Text)
		case e.Kind == counted:
			c.checkStock(e)
		case e.Kind == direct:
			c.counts["accepted in four hops"] += e.Count
		case e.Kind == reached:
			c.counts[e.Text] += e.Count
		case e.Kind == returned: // see checkBookings
		case e.Kind == called || e.Kind == resolved: // see checkLibraries
		case e.Kind == replayed:
			if c.counts["tickets replayed"]++; e.Count == http.StatusOK && c.nextBoot(e.Service, e.Since) > e.At {
				c.fail(ticketOnce, "", "%s ran its handler for a ticket that it had already admitted", e.Service)
			}
		case e.Kind == diskLost:
			c.counts["disks "+e.Text]++
		case e.Kind == storeLost:
			c.storeLosses[e.Node] = append(c.storeLosses[e.Node], e)
			c.counts["stores "+e.Text]++
		case e.Kind == meddled:
			c.fail(foreignParts, e.Text, "%s, which belongs to another cluster, %s its part", e.Node, e.Result)
		case e.Kind == slowSync || e.Kind == slowWake:
			c.counts["machine "+string(e.Kind)]++
		case e.Kind == revoked:
			revokedAt = e.At
		case e.Kind == served:
			if c.counts["vandal served"]++; e.Since > revokedAt {
				c.fail(shutOut, "", "%s was answered %v after it was revoked", e.Node, e.At-revokedAt)
			}
		case invented(e.Tx) && e.Kind != asked && e.Result != committed: // a service may hear of its abort
		case e.Kind == down && e.Node == network:
			c.counts["machine stall"]++
		case e.Kind == begun && byID[e.Tx] == nil:
			byID[e.Tx] = &transaction{event: e}
			all = append(all, byID[e.Tx])
			c.epochs[epochOf(e.Tx)] = cmp.Or(c.epochs[epochOf(e.Tx)], e.At)
		case e.Kind == begun:
			c.fail(rightPayload, e.Tx, "minted twice")
		case byID[e.Tx] != nil:
			tx := byID[e.Tx]
			tx.events = append(tx.events, e)
			if e.Kind == locked {
				key := tx.key(e.Node)
				c.grants[key] = append(c.grants[key], e)
			}
		case e.Kind == unvetoed: // which changed nothing
		case e.Tx != "" && s.isShard(e.Node) && e.Kind != applied: // the mover's, of which only the shards' side is seen
			if moves[e.Tx] == nil {
				moves[e.Tx] = &transaction{event: event{Tx: e.Tx, At: e.At, Ops: map[string]string{}}}
			}
			moves[e.Tx].events, moves[e.Tx].Ops[e.Node] = append(moves[e.Tx].events, e), stepped
		case e.Tx != "":
			c.fail(rightPayload, e.Tx, "%s %s a transaction that nobody began", e.Node, e.Kind)
		case e.Kind == told: // Begin failed
			c.failedBegins = append(c.failedBegins, e)
			c.checkAnswer(&transaction{event: event{At: e.Since, Ops: e.Ops}}, e)
		}
	}
	for _, tx := range moves {
		if c.checkOutcome(tx); slices.ContainsFunc(tx.events, func(e event) bool { return e.Kind == stillHeld }) {
			c.fail(locksFreed, tx.Tx, "a shard still held this step of a move at the end")
		}
	}
	for _, tx := range all {
		c.checkOutcome(tx)
	}
	c.gatherBookings(events, all)
	for _, tx := range all {
		for service := range tx.Ops {
			c.checkPart(tx, service)
		}
		for _, e := range tx.events {
			if e.Kind == told || e.Kind == lookedUp {
				c.checkAnswer(tx, e)
			} else if e.Kind == forced {
				c.checkForce(tx, e)
			} else if payload, ok := tx.Ops[e.Node]; !ok || (e.Kind == asked && e.Text != unseen || e.Kind == applied) && e.Text != payload {
				c.fail(rightPayload, tx.Tx, "%s %s %q, but was sent %q", e.Node, e.Kind, e.Text, payload)
			}
		}
	}
	c.allowForLostWrites(events, byID)
	for _, e := range events {
		if e.Kind == unsafe {
			c.checkUnsafe(e, all)
		} else if e.Kind == diverted {
			c.checkDiverted(e, all)
		} else if e.Kind == storeDown {
			c.checkOutage(e, all)
		}
	}
	c.checkAdmissions(all)
	c.checkPauses(events, all)
	c.checkShards(events, all)
	c.checkWork(all)
	c.checkBookings(events, all)
	c.checkLibraries(events)
	c.checkEvents(events, all)
	c.checkLeases(events)
	c.checkProgress(all, s.services())
	if c.habits.Hot {
		c.checkHotShare(all)
	}
	if s.Habits.Slow {
		c.checkSlow(all, s.services()[0])
	}
	for _, what := range append([]string{committed}, s.MustSee...) {
		if c.counts[what] == 0 {
			c.fail(exercised, "", "the run never saw %q", what)
		}
	}
	return c.verdict
}

func (c *checker) fail(promise, tx, format string, args ...any) {
	c.violations = append(c.violations, violation{promise, tx, fmt.Sprintf(format, args...)})
}

// first returns the earliest event of a kind, at the node and with the result if those are given.
func (tx *transaction) first(k kind, node, result string) (event, bool) {
	for _, e := range tx.events {
		if e.Kind == k && (node == "" || e.Node == node) && (result == "" || e.Result == result) {
			return e, true
		}
	}
	return event{}, false
}

func (tx *transaction) services() []string { return slices.Collect(maps.Keys(tx.Ops)) }

// key names what the transaction locks in a service.
func (tx *transaction) key(service string) string {
	key, _, _ := strings.Cut(tx.Ops[service], " ")
	return service + " " + key
}

func (e event) isOutcome() bool {
	return e.Kind != voted && (e.Result == committed || e.Result == aborted)
}

// checkOutcome holds everyone to the first outcome that anyone saw.
func (c *checker) checkOutcome(tx *transaction) {
	c.counts["transactions"]++
	var first event
	for _, e := range tx.events {
		if !e.isOutcome() {
			continue
		}
		if tx.outcome == "" {
			first, tx.outcome = e, e.Result
		} else if e.Result != tx.outcome {
			c.fail(oneOutcome, tx.Tx, "%s %s %s, and %v later %s %s %s", first.Node, first.Kind, first.Result, e.At-first.At, e.Node, e.Kind, e.Result)
			break
		}
	}
	if tx.outcome == "" {
		return
	}
	c.counts[tx.outcome]++
	if !c.couldSave(tx.Since, first.At) {
		c.fail(toldIsSaved, tx.Tx, "%s %s %s, though no majority can have heard of it", first.Node, first.Kind, first.Result)
	}
	for service := range tx.Ops {
		if vote, ok := tx.first(voted, service, prepared); tx.outcome == committed && (!ok || vote.At > first.At) {
			c.fail(unanimous, tx.Tx, "%s %s committed, and %s had not voted prepared", first.Node, first.Kind, service)
		}
	}
}

// checkPart follows one service's lock, and counts the entries in its ledger.
func (c *checker) checkPart(tx *transaction, service string) {
	var lock event // zero when none is held
	unlock := func(at time.Duration) {
		if lock.At != 0 {
			// A kill frees a lock that was never synced. One that was is taken again as restored.
			c.checkLock(tx, service, lock.At, min(at, c.nextBoot(service, lock.At)))
		}
		lock = event{}
	}
	entries, saidNo := 0, time.Duration(0)
	forgot, kept := c.forgot(tx, service), false
	foundAt := forever // a Recover can find the part held, and return, before its Prepare does
	// While the store holds the part, a no says only that a repeated Prepare failed, unless a veto comes before or after it.
	// The same goes for a no whose veto has just failed.
	held, hasVetoed, doubtfulNo, vetoFailed := false, false, false, false
	for _, e := range tx.events {
		if e.Node != service {
			continue
		}
		hasVetoed = hasVetoed || e.Kind == vetoed
		held = !hasVetoed && (e.Kind == found || e.Kind == restored || held && e.Kind != released)
		switch e.Kind {
		case locked, restored:
			unlock(e.At)
			lock = e
			c.counts["parts "+string(e.Kind)]++
		case unvetoed:
			vetoFailed = !hasVetoed
		case asked:
			if foundAt, vetoFailed = forever, false; c.stores[service] != "plain" && parseOrder(e.Text).then == commitItself {
				c.counts["handlers that tried to commit"]++
			}
		case found:
			foundAt = min(foundAt, e.At)
		case vetoed:
			if vetoFailed = false; doubtfulNo && saidNo == 0 {
				saidNo, doubtfulNo = e.At, false
			}
		case hung:
			c.counts["parts hung"]++
			c.checkLock(tx, service, e.At, min(c.nextGrant(tx, service, e.At), c.nextBoot(service, e.At)))
		case released:
			unlock(e.At)
		case lostPart:
			if c.counts["parts reported lost"]++; !forgot {
				c.fail(nothingLost, tx.Tx, "%s was told to commit a part that it did not have", service)
			}
		case voted:
			if e.Result == prepared && saidNo != 0 && !c.lostBetween(service, saidNo, e.At) {
				c.fail(finalNo, tx.Tx, "%s voted prepared after it had voted no", service)
			}
			if doubtfulNo = (held || vetoFailed) && e.Result != prepared; e.Result == prepared {
				saidNo = 0
			} else if !doubtfulNo && (saidNo == 0 || c.lostBetween(service, saidNo, e.At)) {
				saidNo = e.At
			}
			if e.Result == prepared && lock.Kind == locked && e.At < c.nextBoot(service, lock.At) && !c.syncedBetween(service, min(lock.At, foundAt), e.At) {
				c.fail(syncedVote, tx.Tx, "%s voted prepared before a Sync covered its Prepare", service)
			}
		case applied:
			entries++
		case stillHeld:
			if kept = c.outlivedOutcome(tx, service); kept {
				c.counts[keptParts]++
				lock = event{}
			} else {
				c.fail(locksFreed, tx.Tx, "%s still held it at the end", service)
			}
		}
	}
	unlock(c.end)
	if tx.Booking != "" {
		c.checkAwaited(tx, service, c.fateOf(tx, service))
	} else if entries == 0 {
		c.checkAwaited(tx, service, partGone)
	} else if !forgot || !c.sharded { // a row can have moved away from a shard that then lost its receipt
		c.checkAwaited(tx, service, partKept)
	}
	if entries == 0 && tx.outcome == committed && (forgot || kept) {
		if forgot {
			c.counts[forgottenParts]++
		}
		return
	}
	// A booking's entries do not bear its id, and checkBookings counts them.
	if want := map[string]int{committed: 1}[tx.outcome]; entries != want && tx.Booking == "" {
		c.fail(exactlyOnce, tx.Tx, "its outcome is %q, and %s applied it %d times", tx.outcome, service, entries)
	}
}

// nextGrant returns when another transaction next locked this one's key.
func (c *checker) nextGrant(tx *transaction, service string, after time.Duration) time.Duration {
	for _, e := range c.grants[tx.key(service)] {
		if e.At > after && e.Tx != tx.Tx {
			return e.At
		}
	}
	return c.end
}

func (c *checker) nextBoot(node string, after time.Duration) time.Duration {
	if i, _ := slices.BinarySearch(c.boots[node], after); i < len(c.boots[node]) {
		return c.boots[node][i]
	}
	return forever
}

func (c *checker) syncedBetween(node string, from, to time.Duration) bool {
	syncs := c.syncs[node]
	i, _ := slices.BinarySearchFunc(syncs, from, func(e event, t time.Duration) int { return int(e.At - t) })
	for ; i < len(syncs) && syncs[i].At <= to; i++ {
		if syncs[i].Since >= from {
			return true
		}
	}
	return false
}

func (c *checker) checkLock(tx *transaction, service string, from, to time.Duration) {
	if to-from > goodSpell {
		c.counts["locks held over 5 s"]++
		c.counts["locks held over 5 s, "+c.whyHeld(tx, service, from, to)]++
	}
	for _, d := range c.drains[service] {
		if from < d.Since && to > d.Since {
			c.counts["parts drained"]++
			if to > d.At && d.At-d.Since < drainLimit {
				c.fail(drains, tx.Tx, "%s stopped after %v, without waiting for the outcome", service, d.At-d.Since)
			}
		}
	}
	n := c.allowForContradiction(tx, from, to, need{asker: service, services: tx.services(), minted: c.minted(tx)})
	wait := c.waited(from, to, n)
	c.slowestLock = max(c.slowestLock, wait)
	if wait > goodSpell {
		c.fail(locksFreed, tx.Tx, "%s held its lock for %v, the last %v with a majority%s", service, to-from, wait, c.describeSeries(tx, from, to, n)+c.machineDuring(to-wait, to))
	} else if c.onlyEven(tx.At) {
		c.checkNeedless(tx, noFrozenLock, "kept its lock", from, to, n)
	} else {
		c.checkNeedless(tx, noNeedlessWait, "kept its lock", from, to, n)
	}
}

func (c *checker) checkAnswer(tx *transaction, e event) {
	c.counts[fmt.Sprint(e.Kind, " ", e.Result)]++
	if e.Cause != "" {
		c.counts["cause "+e.Cause]++
	}
	if e.Kind == told && tx.Tx != "" && e.Node != tx.Node {
		c.counts["resubmitted elsewhere"]++
	}
	if first, _ := tx.first(told, "", ""); e.Kind == lookedUp && e.Result == aborted && (first.At == 0 || first.Since > e.At) {
		c.counts["settled unsent"]++
	}
	c.checkWait(tx, e)

	if c.staleTooSoon(tx, e) {
		c.fail(inTime, tx.Tx, "%s was told that it came too late, %v after Begin", e.Node, e.At-tx.Since)
	}

	_, malformed := tx.Ops[noSuchService]
	switch e.Result {
	case committed:
	case unknown:
		if e.Node == inspector && !c.majorityLost(c.epochs[epochOf(tx.Tx)], e.At) && !c.mayNeverKnow(tx, e) {
			c.fail(ruleFor(tx, answered), tx.Tx, "no answer with everything mended")
		}
	case expired:
		if age := e.At - tx.Since; age < c.retention {
			c.fail(retained, tx.Tx, "%s %s expired when it was %v old", e.Node, e.Kind, age)
		}
	case aborted:
		then := parseOrder(tx.Ops[e.Service]).then
		soldOut := (then == take || c.habits.Joined && tx.Runs != nil) && c.stores[e.Service] == "reserve"
		if e.Cause == keelwright.CauseDeclined.String() && !soldOut && (then != decline && then != declineOnce || e.Text != declineReason(tx.Work)) {
			c.fail(honestAnswer, tx.Tx, "told that %q declined with %q, which it did not", e.Service, e.Text)
		}
	case refused, invalid:
		if ask, ok := tx.first(asked, "", ""); ok {
			c.fail(nobodyAsked, tx.Tx, "%s was told %s, but %s was asked", e.Node, e.Result, ask.Node)
		}
		if e.Result == invalid && !malformed && !c.metAClosedClient(e) {
			c.fail(honestAnswer, tx.Tx, "%s was told that a sound request is invalid: %s", e.Node, e.Text)
		}
		// A refusal is final, so one that is only repeated was judged by the call that first got it.
		first, _ := tx.first(told, e.Node, refused)
		repeated := first.At != 0 && first.At <= e.Since && first.At < e.At && first.Cause == e.Cause
		if !malformed && !repeated && c.refusedForAStall(tx, e) {
			c.fail(stallsCostTime, tx.Tx, "%s was refused (%s %s) after %v%s", e.Node, e.Cause, e.Service, e.At-e.Since, c.machineDuring(e.Since-time.Second, e.At))
		}
		if !malformed && !repeated && c.refusedHastily(tx, e) {
			c.fail(waitsASecond, tx.Tx, "%s was refused (%s %s) after %v, for an outage that had just begun%s", e.Node, e.Cause, e.Service, e.At-e.Since, c.machineDuring(e.Since-time.Second, e.At))
		}
		if !malformed && c.refusedUnfairly(tx, e) {
			c.fail(fairRefusal, tx.Tx, "%s was refused (%s %s) after five good seconds%s", e.Node, e.Cause, e.Service, c.machineDuring(e.Since-time.Second, e.At))
		}
	default:
		c.fail(honestAnswer, tx.Tx, "%s got an answer that is not one of the five: %s", e.Node, e.Text)
	}
}

// metAClosedClient reports work that a client turned away once its process had been told to stop. That is as final as a refusal.
func (c *checker) metAClosedClient(e event) bool {
	return e.Result == invalid && strings.HasSuffix(e.Text, "closed") && c.during(e.At, e.At+1)[fault{down, e.Node, ""}]
}

// checkForce allows force only where no quorum can be left, and lets no client hear of its outcome.
// checkOutcome holds that outcome, like any other, to what everybody else saw.
func (c *checker) checkForce(tx *transaction, force event) {
	c.counts["forced "+force.Result]++
	if force.Result == refused {
		return
	}
	if !c.majorityLost(c.epochs[epochOf(tx.Tx)], force.At) {
		c.fail(lastResort, tx.Tx, "forced while a majority still had their disks")
	}
	for _, e := range tx.events {
		if (e.Kind == told || e.Kind == lookedUp) && e.Since > force.At && e.Result == force.Result {
			c.fail(lastResort, tx.Tx, "%s %s the forced outcome", e.Node, e.Kind)
		}
	}
}

// checkWork checks that Client.Commit tries again only when the last try cannot commit.
func (c *checker) checkWork(all []*transaction) {
	last := map[string]*transaction{}
	for _, tx := range all {
		if before := last[tx.Work]; before != nil {
			c.counts["retries by Commit"]++
			if e, _ := before.first(told, before.Node, ""); e.Result != aborted && e.Result != refused {
				c.fail(workOnce, tx.Tx, "work %s was begun again after %s was told %q", tx.Work, before.Tx, e.Result)
			}
		}
		last[tx.Work] = tx
	}
}
