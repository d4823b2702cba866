//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	// A call that begins this soon after the same call returned unknown goes on with the same wait.
	repeatGap = 300 * time.Millisecond
	// submitWithin is how long after Begin a transaction may be submitted.
	submitWithin = 15 * time.Second
	// agentHolds is how long an agent says that it keeps a transaction which has no outcome.
	agentHolds = 30 * time.Second
	// longestStall leaves a transaction time to get through within the second that it waits.
	longestStall = 700 * time.Millisecond
	// excusedTypos counts the calls that would have broken a rule if their first service had existed.
	excusedTypos    = "lookups that waited for a service that does not exist"
	unansweredTypos = "lookups for a service that does not exist, after a majority restarted"
	// excusedSilence counts the waits that only the restart of a majority, or of two of a bare one, explains.
	excusedSilence = "waits for a service after a majority restarted"
	excusedLookups = "lookups that waited for a bad disk"
)

// epochOf drops the digest from an id.
func epochOf(id string) string { return id[:strings.LastIndex(id, "-")+1] }

// minted dates a transaction, for the acceptors that have lost their disks since. Begin may wait for
// an epoch, so it is the later of that call's start and the first sight of an id in the epoch.
func (c *checker) minted(tx *transaction) time.Duration {
	if tx.Tx == "" { // Begin failed
		return tx.Since
	}
	return max(tx.Since, c.epochs[epochOf(tx.Tx)])
}

const inAnOlderSeries = ", in a series from before a disk was lost"

// describeSeries marks out a wait in an even group that would be in time, were its transaction as old as the first id of its series.
func (c *checker) describeSeries(tx *transaction, from, to time.Duration, n need) string {
	series, _, _ := strings.Cut(tx.Tx, "-")
	opened := n.minted
	for epoch, seen := range c.epochs {
		if strings.HasPrefix(epoch, series+"-") {
			opened = min(opened, seen)
		}
	}
	lost := c.lastLoss(n.minted)
	if n.minted = opened; c.onlyEven(tx.At) && opened < lost && c.waited(from, to, n) <= goodSpell {
		return inAnOlderSeries
	}
	return ""
}

// waited returns how much of a wait came after P4's conditions were met.
func (c *checker) waited(from, to time.Duration, n need) time.Duration {
	if to-from < time.Second {
		return 0 // not worth working out
	}
	return max(0, to-(c.due(from, n)-goodSpell))
}

// checkWait times an answer. Asking again does not restart the five seconds.
func (c *checker) checkWait(tx *transaction, e event) {
	from := e.Since
	for _, before := range slices.Backward(tx.events) {
		if before.Kind == e.Kind && before.Node == e.Node && before.Result == unknown && before.At <= from && from-before.At < repeatGap {
			from = before.Since
		}
	}
	if e.Kind == told {
		from, _ = c.afterPauses(tx, from, e)
	}
	if e.Since-from > time.Second {
		c.counts["asked again and again"]++
	}
	if e.At-from < time.Second {
		return // not worth working out
	}
	if c.mayNeverKnow(tx, e) {
		c.counts[unansweredTypos]++
		if c.waited(e.Since, e.At, need{asker: e.Node, minted: c.minted(tx)}) > goodSpell {
			c.fail(answeredTypo, tx.Tx, "%s had not been told after %v that its first service does not exist", e.Node, e.At-e.Since)
		}
		return
	}
	n := need{asker: e.Node, services: tx.services(), minted: c.minted(tx)}
	n = c.allowForContradiction(tx, from, e.At, n)
	strictly := c.waited(from, e.At, n)
	if c.gaveOnlyID(tx, e) {
		n.first, n.mayBeLost = tx.Service, !c.learnedSinceLoss(tx, e.At)
	}
	wait := c.waited(from, e.At, n)
	if wait <= goodSpell && strictly > goodSpell {
		c.counts[excusedLookups]++
	}
	if n.first == noSuchService { // P4 asks that every participant can talk, and this one cannot
		before := max(wait, c.waited(from, e.At, withFewest(n)))
		n.noFirst = true
		wait = c.waited(from, e.At, n)
		if before > goodSpell && max(wait, c.waited(from, e.At, withFewest(n))) <= goodSpell {
			c.counts[excusedTypos]++
		}
	}
	c.slowestAnswer = max(c.slowestAnswer, wait)
	if wait <= goodSpell {
		c.checkNeedless(tx, noNeedlessWait, fmt.Sprint(e.Kind, " ", e.Result, c.describePause(tx, e, n)), from, e.At, n)
		return
	}
	c.fail(ruleFor(tx, answered), tx.Tx, "%s %s %s after %v, the last %v with a majority%s", e.Node, e.Kind, e.Result, e.At-from, wait,
		c.describePause(tx, e, n)+c.describeSeries(tx, from, e.At, n)+c.machineDuring(e.At-wait, e.At))
}

// mayNeverKnow reports a lookup that got no answer, of an id whose first service does not exist, when a majority had
// restarted before anybody was told the outcome. The acceptors cannot tell that service from one whose name they have lost.
func (c *checker) mayNeverKnow(tx *transaction, e event) bool {
	if e.Result != unknown || tx.Service != noSuchService || !c.gaveOnlyID(tx, e) || c.savedAt(tx, e.Since) < e.Since {
		return false
	}
	for _, group := range c.answeringFor(tx, e.At) {
		// An acceptor leaves its epoch when it hears of a restart, which over TCP can take longer than restartTime.
		since := []time.Duration{c.minted(tx), min(c.minted(tx), c.epochs[epochOf(tx.Tx)]+restartTime)}
		// After a replacement its abort is only presumed, even once the group has caught up.
		if slices.ContainsFunc(group, func(m *member) bool { return anyBetween(m.replacements, c.minted(tx), e.At) }) {
			since = append(since, slices.DeleteFunc(slices.Clone(c.catchUps), func(t time.Duration) bool { return t < c.minted(tx) })...)
		}
		if slices.ContainsFunc(since, func(from time.Duration) bool { return c.majorityRestarted(group, from, e.At) }) {
			return true
		}
	}
	return false
}

// answeringFor returns a transaction's own group, and once that has retired the younger ones too.
func (c *checker) answeringFor(tx *transaction, at time.Duration) (groups [][]*member) {
	id, _ := keelwright.ParseID(tx.Tx) // those of the checker's own tests are then in the first group
	own := int(id.Epoch().Series>>48) / groupStride
	retired := slices.ContainsFunc(c.groups[own], func(m *member) bool { return m.retired <= at })
	for number, group := range c.groups {
		if number == own || retired && number > own {
			groups = append(groups, group)
		}
	}
	return groups
}

// ruleFor keeps the waits for a service that does not exist apart, so that they hide no others.
func ruleFor(tx *transaction, rule string) string {
	if tx.Service == noSuchService {
		return answeredTypo
	}
	return rule
}

const withAMemberAway = "with a quorum, and a member away"

// checkNeedless holds a wait that P4 allows, because a service is out, to the guarantees' list of
// the cases in which Keelwright waits.
func (c *checker) checkNeedless(tx *transaction, rule, what string, from, to time.Duration, n need) {
	n = withFewest(n)
	wait := c.waited(from, to, n)
	if wait > goodSpell && tx.Service != noSuchService {
		unsaved := n
		unsaved.unsaved = true
		standIns := n
		standIns.standIns = true
		wait = max(c.waited(from, to, unsaved), c.waited(max(from, c.savedAt(tx, to)), to, n))
		wait = min(wait, c.waited(from, to, standIns))
		if wait <= goodSpell {
			c.counts[excusedSilence]++
		}
	}
	if wait > goodSpell {
		whole, present := n, "with every member"
		if whole.wholeGroup = true; c.waited(from, to, whole) <= goodSpell {
			present = withAMemberAway
		}
		c.fail(ruleFor(tx, rule), tx.Tx, "%s %s after %v, the last %v %s%s", n.asker, what, to-from, wait, present, c.describeSeries(tx, from, to, n)+c.machineDuring(to-wait, to))
	}
}

// savedAt returns when somebody was first told an outcome that most disks still had at the given time, or else that time.
func (c *checker) savedAt(tx *transaction, by time.Duration) time.Duration {
	for _, e := range tx.events {
		if e.At < by && e.isOutcome() && !c.majorityLost(e.At, by) {
			return e.At
		}
	}
	return by
}

// whyHeld names the cause of a lock that lasted over five seconds, by taking P4's conditions one at a time.
func (c *checker) whyHeld(tx *transaction, service string, from, to time.Duration) string {
	all := need{asker: service, services: tx.services(), minted: c.minted(tx)}
	metWith := func(n need) bool { return c.waited(from, to, n) > goodSpell }
	unsaved, whole := withFewest(all), withFewest(all)
	unsaved.unsaved, whole.wholeGroup = true, true
	switch {
	case !metWith(need{minted: forever - restartTime}):
		return "with no majority"
	case !metWith(need{minted: all.minted}):
		return "with most disks lost"
	case !metWith(need{asker: service, minted: all.minted}):
		return "with its own service out"
	case !metWith(all) && !metWith(withFewest(all)):
		return "with another service and an acceptor out"
	case !metWith(all) && !metWith(unsaved):
		return "with another service out after a majority restarted"
	case c.contradicted(tx, to):
		return "after a store contradicted itself"
	case !metWith(all) && !metWith(whole):
		return "with another service out, beside a bare majority that had not restarted" // check-10
	}
	return "for no cause that is allowed"
}

// withFewest asks for no more services than a quorum takes, and only for ones that exist.
func withFewest(n need) need {
	n.fewest = true
	n.services = slices.DeleteFunc(slices.Clone(n.services), func(service string) bool { return service == noSuchService })
	return n
}

// gaveOnlyID reports whether a call was a lookup. An agent looks up an id whose transaction it no longer holds.
func (c *checker) gaveOnlyID(tx *transaction, e event) bool {
	agent := e.Node + agentSuffix
	if e.Kind == lookedUp || c.boots[agent] == nil {
		return e.Kind == lookedUp
	}
	return c.nextBoot(agent, tx.Since) < e.At || e.Since-tx.At > agentHolds || slices.ContainsFunc(tx.events, func(before event) bool {
		return before.Kind == told && before.Node == e.Node && slices.Contains([]string{committed, aborted, expired}, before.Result) && before.At <= e.Since
	})
}

// learnedSinceLoss reports whether a service has been told the outcome since a disk was last lost,
// which shows that the outcome did not go with the disk.
func (c *checker) learnedSinceLoss(tx *transaction, by time.Duration) bool {
	lost := c.lastLoss(by)
	return slices.ContainsFunc(tx.events, func(e event) bool { return e.Kind == learned && lost < e.At && e.At < by })
}

// refusedUnfairly reports a refusal that blames an outage which had been over for five seconds.
func (c *checker) refusedUnfairly(tx *transaction, e event) bool {
	if e.Cause != keelwright.CauseNoQuorum.String() && e.Cause != keelwright.CauseUnreachable.String() {
		return false
	}
	if c.everyDiskLost(c.minted(tx), e.At) {
		return false // no acceptor is left that knew of the id's epoch
	}
	from, n := e.Since-goodSpell, need{asker: e.Node, services: tx.services(), minted: e.Since}
	if c.during(from, e.At)[fault{stuck, e.Service, ""}] || !c.good(from, n) || !c.good(e.At-goodSpell, n) {
		return false
	}
	return e.Cause != keelwright.CauseUnreachable.String() || !c.awaitsItsCheck(e.Service, e.Since, e.At)
}

// refusedForAStall reports a refusal of a call that would have waited its full second, when the last five
// have seen no flood, no restart, and no outage but a stall. With a single row for everybody, the overload never ends.
func (c *checker) refusedForAStall(tx *transaction, e event) bool {
	from := e.Since - goodSpell
	if c.habits.Hot && e.Cause == keelwright.CauseBusy.String() || e.Wait < 2*time.Second || e.Cause == keelwright.CauseStale.String() || c.everyDiskLost(c.minted(tx), e.At) ||
		slices.ContainsFunc(c.upsets, func(t time.Duration) bool { return from < t && t < e.At }) {
		return false
	}
	if c.refusedForALoss(e) {
		return false
	}
	first, last := forever, time.Duration(0)
	for _, o := range c.outages {
		if o.mayStart < e.At && o.mayEnd > from {
			first, last = min(first, o.mayStart), max(last, o.mayEnd)
		}
	}
	return last == 0 || last-first < longestStall
}

// refusedForALoss reports a refusal that rightly calls a service down while its process runs. A store that has gone back may take
// no work, and its process has noticeTime in which to end. With the failover before it, that outage must have outlasted any stall.
func (c *checker) refusedForALoss(e event) bool {
	return e.Cause == keelwright.CauseUnreachable.String() && slices.ContainsFunc(c.storeLosses[e.Service], func(loss event) bool {
		outSince := loss.At
		for _, o := range c.outages {
			if o.fault == (fault{down, e.Service, ""}) && o.mayStart < loss.At && loss.At <= o.mayEnd {
				outSince = o.mayStart
			}
		}
		return loss.At < e.At && e.At-outSince >= longestStall && slices.ContainsFunc(c.admissions[e.Service], func(stop event) bool {
			return stop.Kind == turnedAway && max(e.Since, loss.At) < stop.At && stop.At < loss.At+noticeTime
		})
	})
}

// refusedHastily reports a refusal that blames an outage which had not yet lasted a second, in a call that would have waited.
func (c *checker) refusedHastily(tx *transaction, e event) bool {
	from := e.At - goodSpell
	if e.Wait < 2*time.Second || e.Cause != keelwright.CauseNoQuorum.String() && e.Cause != keelwright.CauseUnreachable.String() || c.everyDiskLost(c.minted(tx), e.At) {
		return false
	}
	for node := range c.boots {
		if c.nextBoot(node, from) < e.At {
			return false
		}
	}
	return e.At-e.Since < longestStall && len(c.during(from, e.At)) > 0 && len(c.during(from, e.At-longestStall)) == 0
}

// staleTooSoon reports a transaction that was called late though it was in time, and nothing was
// wrong. That is what others suffer when somebody makes an epoch close early.
func (c *checker) staleTooSoon(tx *transaction, e event) bool {
	return e.Cause == keelwright.CauseStale.String() && e.At-tx.Since < submitWithin &&
		len(c.groups) == 1 && len(c.during(tx.Since-goodSpell, e.At)) == 0
}

// checkDiverted wants most of the work that is begun to commit meanwhile, once a group has been without a majority for five seconds.
func (c *checker) checkDiverted(spell event, all []*transaction) {
	within := func(at time.Duration) bool { return spell.Since+goodSpell < at && at < spell.At }
	tries, commits := 0, 0
	for _, e := range c.failedBegins {
		if within(e.At) {
			tries++
		}
	}
	for _, tx := range all {
		if within(tx.At) {
			tries++
			if e, ok := tx.first(learned, "", committed); ok && within(e.At) {
				commits++
			}
		}
	}
	if c.counts["commits diverted"] += commits; 2*commits <= tries {
		c.fail(commitsAgain, "", "only %d of %d tries committed while one group of two was down", commits, tries)
	}
}

const besideSlow = "locks taken beside a slow service"

// checkSlow wants nine in ten of the other services' locks to last for less than a slow one takes to vote.
func (c *checker) checkSlow(all []*transaction, slow string) {
	stranded := 0
	for _, tx := range all {
		for service := range tx.Ops {
			lock, held := tx.first(locked, service, "")
			if _, beside := tx.Ops[slow]; !held || !beside || service == slow {
				continue
			}
			c.counts[besideSlow]++
			if end, ok := tx.first(released, service, ""); !ok || end.At-lock.At >= slowness {
				stranded++
			}
		}
	}
	if c.counts["locks that waited for a slow service"] += stranded; 10*stranded > c.counts[besideSlow] {
		c.fail(slowAlone, "", "%d of %d locks waited for %s", stranded, c.counts[besideSlow], slow)
	}
}

// checkHotShare wants a tenth of the tries to commit when all take one row, where no refusal as busy is faulted.
func (c *checker) checkHotShare(all []*transaction) {
	commits := 0
	for _, tx := range all {
		if tx.outcome == committed {
			commits++
		}
	}
	if 10*commits < len(all) {
		c.fail(commitsAgain, "", "only %d of %d tries for one row committed", commits, len(all))
	}
}

// checkProgress catches a cluster that keeps every other promise by refusing or aborting all work.
// After five good seconds, something that a client begins in the next five must commit.
func (c *checker) checkProgress(all []*transaction, services []string) {
	const enough = 50 // tries, so that it cannot be bad luck
	type stretch struct {
		client string
		start  time.Duration
	}
	failures, commits := map[stretch]int{}, map[stretch]int{}
	for _, tx := range all {
		s := stretch{tx.Node, tx.At.Truncate(goodSpell)}
		awaits := func(service string) bool { return c.awaitsItsCheck(service, tx.At, tx.At) }
		if tx.outcome == committed {
			commits[s]++
		} else if !slices.ContainsFunc(tx.services(), awaits) {
			failures[s]++
		}
	}
	for _, e := range c.failedBegins {
		failures[stretch{e.Node, e.At.Truncate(goodSpell)}]++
	}
	for s, count := range failures {
		from, n := s.start-goodSpell, need{asker: s.client, services: services, minted: s.start}
		fs := c.during(from, s.start+goodSpell)
		if count >= enough && commits[s] == 0 && c.good(from, n) && c.good(s.start, n) &&
			!slices.ContainsFunc(services, func(service string) bool { return fs[fault{stuck, service, ""}] }) {
			c.fail(commitsAgain, "", "none of %s's %d tries committed in the five seconds from %v, though five good seconds had passed", s.client, count, s.start)
		}
	}
}
