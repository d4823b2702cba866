//go:build linux

package main

import (
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// The promises about steps, results, keys and reservations.
const (
	oneCommit      = "one-commit"
	sawWhatCommits = "saw-what-commits"
	errorIsFinal   = "error-is-final"
	resultKept     = "result-kept"
	resultInTime   = "result-in-time"
	readYourWrites = "read-your-writes"
	leaseEnds      = "lease-ends"
	neverOversold  = "never-oversold"
	wholeHandler   = "whole-handler"
	keyIsPrivate   = "key-is-private"
)

const keysWithheld = "results withheld from another client"

const lateResults = "results fetched at the retention's end"

// leaseSlack is how near to the end of a lease a fault must come to have delayed it.
const leaseSlack = 250 * time.Millisecond

func (c *checker) gatherBookings(events []event, all []*transaction) {
	c.bookings, c.runs, c.keysHeld = map[string][]*transaction{}, map[string][]string{}, map[string]bool{}
	for _, e := range events {
		if e.Kind == booked {
			c.runs[e.Booking] = append(c.runs[e.Booking], e.Text)
		} else if e.Kind == keysHeld {
			c.keysHeld[unsharded(e.Node)] = true
		}
	}
	for _, tx := range all {
		if tx.Booking != "" && tx.outcome == committed {
			c.bookings[tx.Booking] = append(c.bookings[tx.Booking], tx)
		}
	}
}

// checkBookings holds what each call of Run, Exec or Await returned to the ledgers, and to the
// outcomes that checkOutcome has found.
func (c *checker) checkBookings(events []event, all []*transaction) {
	commits, applied := map[string][]*transaction{}, c.runs // a key may commit again after the retention
	for _, tx := range all {
		if tx.Booking == "" || tx.outcome != committed {
			continue
		}
		if earlier := commits[tx.Booking]; earlier != nil {
			switch last := earlier[len(earlier)-1]; {
			case c.outlived(last, tx):
				c.counts["keys that committed again after the retention"]++
			default:
				c.fail(oneCommit, tx.Tx, "booking %s had already committed as %s", tx.Booking, last.Tx)
				continue
			}
		}
		commits[tx.Booking] = append(commits[tx.Booking], tx)
	}
	for name, txs := range commits {
		c.checkRuns(txs, applied[name])
	}
	for name, runs := range applied {
		if commits[name] == nil {
			c.fail(sawWhatCommits, "", "booking %s never committed, but %q were applied", name, runs)
		}
	}
	for _, e := range events {
		switch e.Kind {
		case returned:
			c.checkReturn(e, commits[e.Booking])
		case halted:
			c.counts[haltedBy(e.Cause)]++
			if slices.Contains(applied[e.Booking], e.Text) {
				c.fail(wholeHandler, "", "%s applied %q, whose handler %s", e.Node, e.Text, e.Cause)
			} else if i := slices.IndexFunc(commits[e.Booking], func(tx *transaction) bool { return slices.Contains(tx.Runs, e.Text) }); i >= 0 {
				c.fail(wholeHandler, commits[e.Booking][i].Tx, "it committed, though the handler of %q %s", e.Text, e.Cause)
			}
		case read:
			lost := func(tx *transaction) bool { return c.givenUp(tx, e.Service, forever) }
			if c.counts["writes read"]++; e.Count == 0 && !slices.ContainsFunc(commits[e.Booking], lost) {
				c.fail(readYourWrites, "", "%s did not find booking %s in %s's database", e.Node, e.Booking, e.Service)
			}
		}
	}
}

// outlived reports whether a try's last vote came after the retention of an earlier commit.
func (c *checker) outlived(earlier, try *transaction) bool {
	return slices.ContainsFunc(try.services(), func(service string) bool {
		vote, _ := try.first(voted, service, prepared)
		return vote.At-earlier.Since > c.keysKept
	})
}

// winnerFor returns the commit that a call names, or else the latest that had begun when it returned.
func winnerFor(e event, commits []*transaction) (winner *transaction) {
	for _, tx := range commits {
		if tx.Tx == e.Tx {
			return tx
		} else if winner == nil || tx.At <= e.At {
			winner = tx
		}
	}
	return winner
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// checkRuns expects the ledgers to have the runs that the steps returned, or without steps one for each service.
func (c *checker) checkRuns(commits []*transaction, applied []string) {
	c.counts["bookings committed"]++
	tx, left := commits[0], slices.Clone(applied)
	whole := true
	if tx.Runs != nil {
		for _, commit := range commits {
			for _, run := range commit.Runs {
				i, service := slices.Index(left, run), parseRun(run).service
				if lost := c.givenUpAt(commit, service) != forever && c.fateOf(commit, service) == partGone; lost != (i < 0) {
					whole = false
				} else if !lost {
					left = slices.Delete(left, i, i+1)
				}
			}
		}
		if !whole || len(left) > 0 {
			c.fail(sawWhatCommits, tx.Tx, "its steps returned %q, but %q were applied", tx.Runs, applied)
		}
		return
	}
	for _, callee := range tx.Callees {
		before, least := len(left), 0
		left = slices.DeleteFunc(left, func(run string) bool { return unsharded(parseRun(run).service) == callee })
		for _, commit := range commits {
			if !slices.ContainsFunc(commit.services(), func(service string) bool {
				return unsharded(service) == callee && c.givenUpAt(commit, service) != forever
			}) {
				least++
			}
		}
		whole = whole && least <= before-len(left) && before-len(left) <= len(commits)
	}
	if !whole || len(left) > 0 {
		c.fail(sawWhatCommits, tx.Tx, "it has work for %q, but %q were applied", tx.Callees, applied)
	}
}

// gaveItsRuns reports whether a call was given just the results of the commit that it names.
func (c *checker) gaveItsRuns(e event, winner *transaction) bool {
	applied := c.runs[e.Booking]
	if len(c.bookings[e.Booking]) == 1 && !c.anyPartGivenUp(winner, forever) {
		return sameSet(e.Runs, applied)
	} else if winner.Runs != nil {
		return sameSet(e.Runs, winner.Runs)
	}
	var services []string
	for _, run := range e.Runs {
		service := parseRun(run).service
		if !slices.Contains(applied, run) && !c.givenUp(winner, service, forever) {
			return false
		}
		services = append(services, unsharded(service))
	}
	return sameSet(services, winner.Callees)
}

func (c *checker) checkReturn(e event, commits []*transaction) {
	winner, applied := winnerFor(e, commits), c.runs[e.Booking]
	resultLost := e.Result == unapplied && c.anyPartGivenUp(winner, e.At)
	if e.Node == snoop && winner != nil {
		c.checkSnoop(e, winner, applied)
		return
	}
	c.counts["returned "+e.Result]++
	keyLost := winner != nil && c.keyGivenUpBy(winner, e.At)
	if keyLost {
		c.countRetryOfALostKey(e, resultLost)
	}
	if winner != nil && e.At-winner.Since < c.keysKept && !resultLost {
		if e.Cause == expired || e.Result == expired {
			c.fail(resultKept, winner.Tx, "%s was told that it had expired when it was %v old", e.Node, e.At-winner.Since)
		} else if e.Result == committed && e.Since-winner.Since > c.keysKept-lastMoments {
			c.counts[lateResults]++
		}
	}
	if winner != nil && e.Result == expired && e.At-winner.Since >= c.keysKept {
		return
	}
	if c.metAClosedClient(e) {
		e.Result = refused
	}
	switch e.Result {
	case committed, unapplied:
		if e.Repeated {
			c.counts["keys repeated"]++
		} else if winner != nil {
			c.checkResultWait(winner, e)
		}
		switch {
		case winner == nil || winner.Tx != e.Tx:
			c.fail(oneCommit, e.Tx, "%s was given this id for booking %s, which did not commit under it", e.Node, e.Booking)
		case e.Repeated == (winner.Call == e.Call):
			c.fail(oneCommit, e.Tx, "%s was told that Repeated is %v", e.Node, e.Repeated)
		case e.Result == committed && !c.gaveItsRuns(e, winner):
			c.fail(sawWhatCommits, e.Tx, "%s was given %q, but %q were applied", e.Node, e.Runs, applied)
		case e.Readable:
			for service := range winner.Ops {
				if c.givenUpAt(winner, service) < e.Since && c.fateOf(winner, service) == partGone {
					c.fail(readYourWrites, e.Tx, "%s was told that it could read a part which %s had lost", e.Node, service)
				} else if _, sql := databases[c.stores[service]]; !sql && !(c.sharded && slices.Contains(shards, service)) { // the client reads the first, and no sync of the second is seen
					c.checkApplied(winner, service, e.At)
				}
			}
		}
	case aborted, refused:
		for _, tx := range commits {
			if tx.Call == e.Call || tx.At < e.Since {
				c.fail(errorIsFinal, tx.Tx, "it committed, but %s's try of booking %s returned %s (%s %s)", e.Node, e.Booking, e.Result, e.Cause, e.Text)
				break
			}
		}
	case unknown:
	default:
		c.fail(honestAnswer, "", "%s got %q for booking %s: %s", e.Node, e.Result, e.Booking, e.Text)
	}
	if e.Node == inspector && (e.Result == unknown || e.Result == unapplied) && !resultLost && !(keyLost && c.keysHeld[c.booking(e.Booking).keyAt]) {
		c.fail(resultKept, "", "booking %s returned %s with everything mended: %s", e.Booking, e.Result, e.Text)
	}
}

// checkSnoop wants a client of another name to be told unknown for a key that has committed, and nothing more.
func (c *checker) checkSnoop(e event, winner *transaction, applied []string) {
	given := slices.ContainsFunc(applied, func(run string) bool { return slices.Contains(e.Runs, run) || strings.Contains(e.Text, run) })
	switch {
	case given || e.Tx == winner.Tx || strings.Contains(e.Text, winner.Tx):
		c.fail(keyIsPrivate, winner.Tx, "%s was given the id or a result of booking %s", e.Node, e.Booking)
	case e.Result != unknown:
		c.fail(errorIsFinal, winner.Tx, "it committed, but %s's try of booking %s returned %s (%s)", e.Node, e.Booking, e.Result, e.Text)
	case e.At-e.Since < time.Second: // so it did not merely run out of time
		c.counts[keysWithheld]++
	}
}

// checkResultWait times the wait for results, and for the services to have applied, from when the commit was told.
func (c *checker) checkResultWait(tx *transaction, e event) {
	commit, ok := tx.first(told, e.Node, committed)
	if !ok {
		commit.At = e.Since // it only called Await
	}
	from := max(e.Since, commit.At)
	if wait := c.waited(from, e.At, need{asker: e.Node, services: tx.services(), minted: c.minted(tx)}); wait > goodSpell && e.Call == tx.Call {
		c.fail(resultInTime, tx.Tx, "%s's call returned %s %v after the commit, the last %v with a majority%s", e.Node, e.Result, e.At-from, wait, c.machineDuring(e.At-wait, e.At))
	}
}

// checkApplied expects a service to have applied its part, and synced that, by the given time. A service
// that restarts holds the part again unless it had done both.
func (c *checker) checkApplied(tx *transaction, service string, by time.Duration) {
	var lock event
	freed := forever
	for _, e := range tx.events {
		if e.At > by && (c.lostBetween(service, freed, e.At) || c.lostBetween(service, by, e.At)) {
			break // a copy from before the call returned holds it again
		} else if e.Node == service && (e.Kind == locked || e.Kind == restored) {
			lock, freed = e, forever
		} else if e.Node == service && e.Kind == released {
			freed = min(freed, e.Since) // the change shows before Commit returns
		}
	}
	switch {
	case lock.At == 0 || c.nextBoot(service, lock.At) < by:
	case freed > by:
		c.fail(readYourWrites, tx.Tx, "%s had not applied it when the call returned", service)
	case !c.syncedBetween(service, freed, by):
		c.fail(readYourWrites, tx.Tx, "%s had not synced it when the call returned", service)
	default:
		c.counts["parts applied in time"]++
	}
}

// promisedLease is the audit's own copy, so that no change to the product moves it.
const promisedLease = 3 * time.Second

// checkLeases times work from when it was opened until it was prepared or discarded. Only its own
// process's being dead or paused is an excuse, or its database's.
func (c *checker) checkLeases(events []event) {
	closedAt := map[string]time.Duration{}
	for _, e := range slices.Backward(events) {
		if e.Kind == closed {
			closedAt[e.Work] = e.At
		}
	}
	for _, e := range events {
		if e.Kind != opened {
			continue
		}
		end, ok := closedAt[e.Work]
		if !ok {
			end = c.end
		}
		if end-e.At < keelwright.Lease-leaseSlack {
			continue
		}
		due := e.At + promisedLease
		if fs := c.during(due-leaseSlack, due+leaseSlack); fs[fault{down, e.Peer, ""}] || fs[fault{down, e.Node, ""}] ||
			fs[fault{down, network, ""}] || c.nextBoot(e.Peer, e.At) < due {
			continue
		}
		if c.counts["leases ended"]++; end > due {
			c.fail(leaseEnds, "", "%s kept work open for %v%s", e.Peer, end-e.At, c.machineDuring(due, min(end, due+goodSpell)))
		}
	}
}

// checkStock expects every slot of a sailing to have been sold once, or to be on sale still.
func (c *checker) checkStock(e event) {
	if e.Left == 0 {
		c.counts["sailings sold out"]++
	}
	if e.Left < 0 || e.Left+e.Count != slotsEach {
		c.fail(neverOversold, "", "%s sold %d of sailing %s's %d slots, and has %d left", e.Node, e.Count, e.Text, slotsEach, e.Left)
	}
}
