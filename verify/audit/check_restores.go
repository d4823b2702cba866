//go:build linux

package main

import (
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// What is excused when a store has gone back in time. Each is counted, and none is an outcome.
const (
	forgottenParts  = "parts that a store forgot"
	excusedVetoes   = "waits for an acceptor because a store contradicted itself"
	lostKeysRetried = "repeats of a key that an operator had given up"
	heldKeysRetried = "repeats of a key that was held until its store had been listed"
	keptParts       = "parts restored after the retention"
)

// forgot reports whether a service's store went back to before its vote, some time after it was asked.
// Nobody can then give it that part back.
func (c *checker) forgot(tx *transaction, service string) bool {
	return slices.ContainsFunc(c.storeLosses[service], func(loss event) bool {
		ask, wasAsked := tx.first(asked, service, "")
		vote, hasVoted := tx.first(voted, service, prepared)
		return wasAsked && ask.At < loss.At && !(hasVoted && vote.At < loss.Since)
	})
}

// lostBetween reports whether a store had lost, by one time, what it did at another.
func (c *checker) lostBetween(service string, did, by time.Duration) bool {
	return slices.ContainsFunc(c.storeLosses[service], func(loss event) bool { return loss.Since < did && did < loss.At && loss.At < by })
}

// contradicted reports whether a store that went back had, by the given time, told the acceptors the opposite of
// what they had from it: a veto after its vote of prepared, or the reverse. Only all of them can tell which stands.
func (c *checker) contradicted(tx *transaction, by time.Duration) bool {
	for _, before := range tx.events {
		if c.storeLosses[before.Node] == nil {
			continue
		}
		for _, after := range tx.events {
			opposed := before.isYes() && after.Kind == vetoed || before.Kind == vetoed && after.isYes()
			if opposed && after.Node == before.Node && after.At < by && c.lostBetween(before.Node, before.At, after.At) {
				return true
			}
		}
	}
	return false
}

func (e event) isYes() bool { return e.Kind == voted && e.Result == prepared }

// allowForContradiction lets a wait last until five seconds after all the acceptors can talk, if a store contradicted them.
func (c *checker) allowForContradiction(tx *transaction, from, to time.Duration, n need) need {
	if to-from > goodSpell && c.contradicted(tx, to) {
		strictly := c.waited(from, to, withFewest(n))
		if n.wholeGroup = true; strictly > goodSpell && c.waited(from, to, withFewest(n)) <= goodSpell {
			c.counts[excusedVetoes]++
		}
	}
	return n
}

// awaitsName reports whether a service may take no work at some time in a stretch, because its store has a new
// generation. That lasts from the operator's word until it has had five good seconds with a wide quorum.
func (c *checker) awaitsName(service string, from, to time.Duration) bool {
	return slices.ContainsFunc(c.admissions[service], func(e event) bool {
		wide := need{asker: service, minted: e.At, wholeGroup: true}
		return e.Kind == admitted && e.At <= to && from < c.due(e.At, wide)
	})
}

// awaitsRecord reports whether a service may take no work at some time in a stretch, because it has started or failed over
// beside a disk that was lost. That lasts until it has had five good seconds with a majority whose disks are not bad.
func (c *checker) awaitsRecord(service string, from, to time.Duration) bool {
	var starts []time.Duration
	for _, suffix := range append([]string{"", agentSuffix}, replicaSuffixes...) {
		starts = append(starts, c.boots[service+suffix]...)
		for _, o := range c.outages {
			if o.fault == (fault{down, service + suffix, ""}) {
				starts = append(starts, o.end)
			}
		}
	}
	awaits := func(lost time.Duration) bool {
		sound := need{asker: service, minted: lost - 1, mayBeLost: true}
		if lost > to {
			return false
		}
		until := c.due(lost, sound)
		return from < until && slices.ContainsFunc(starts, func(start time.Duration) bool {
			return start <= to && (start > lost || lost < c.due(start, need{asker: service, minted: start}))
		})
	}
	for _, group := range c.groups {
		if slices.ContainsFunc(group, func(m *member) bool { return slices.ContainsFunc(m.losses, awaits) }) {
			return true
		}
	}
	return false
}

// awaitsItsCheck is either of those.
func (c *checker) awaitsItsCheck(service string, from, to time.Duration) bool {
	return c.awaitsName(service, from, to) || c.awaitsRecord(service, from, to)
}

// outlivedOutcome reports whether a part came back with a copy of its store, after the retention. The acceptors
// may no longer know its outcome, and the store must then keep it for an operator.
func (c *checker) outlivedOutcome(tx *transaction, service string) bool {
	return slices.ContainsFunc(c.storeLosses[service], func(loss event) bool {
		return loss.At-tx.Since > c.retention && slices.ContainsFunc(tx.events, func(e event) bool {
			return e.Kind == restored && e.Node == service && e.At > loss.At
		})
	})
}

// checkAwaited holds a late Await to the service's ledger. It may confirm only what is there, and must for the retention.
func (c *checker) checkAwaited(tx *transaction, service string, f fate) {
	for _, e := range tx.events {
		if e.Kind != awaited || e.Node != service {
			continue
		}
		switch c.counts["awaited "+e.Result]++; {
		case e.Result == confirmed && f == partGone:
			c.fail(readYourWrites, tx.Tx, "Await confirmed a part that %s's store does not have", service)
		case e.Result == unapplied && f == partKept && e.At-tx.Since < c.retention:
			c.fail(resultKept, tx.Tx, "%s has applied its part, but Await said: %s", service, e.Text)
		}
	}
}

// givenUpAt returns when an operator accepted the loss that may have taken a service's part, if ever.
func (c *checker) givenUpAt(tx *transaction, service string) time.Duration {
	if !c.forgot(tx, service) {
		return forever
	}
	ask, _ := tx.first(asked, service, "")
	for _, e := range c.admissions[service] {
		if e.Kind == admitted && e.At > ask.At {
			return e.At
		}
	}
	return forever
}

// A fate is what the ledgers show of a committed booking's part.
type fate int

const (
	partKept fate = iota // or it must have been
	partGone
	partUnclear // it may have been lost, and made no entry that is sure to be its own
)

func runsAt(service string, runs []string) []string {
	return slices.DeleteFunc(slices.Clone(runs), func(run string) bool { return parseRun(run).service != service })
}

func (c *checker) fateOf(tx *transaction, service string) fate {
	if !c.forgot(tx, service) {
		return partKept
	}
	inLedger, own := runsAt(service, c.runs[tx.Booking]), runsAt(service, tx.Runs)
	sure, all := 0, 0 // without steps only the number of entries tells
	for _, commit := range c.bookings[tx.Booking] {
		if all++; !c.forgot(commit, service) && commit.Ops[service] != "" {
			sure++
		}
	}
	switch {
	case !slices.Contains(tx.Callees, unsharded(service)), tx.Runs != nil && len(own) == 0, c.sharded && tx.Runs == nil: // it may have only the key
		return partUnclear
	case tx.Runs != nil && !slices.Contains(inLedger, own[0]), tx.Runs == nil && len(inLedger) == sure:
		return partGone
	case !c.sharded && (tx.Runs != nil || len(inLedger) == all):
		return partKept
	}
	return partUnclear
}

// givenUp reports whether an operator had accepted a part's loss by some time, and the ledger does not show that it was kept.
func (c *checker) givenUp(tx *transaction, service string, by time.Duration) bool {
	return c.givenUpAt(tx, service) < by && c.fateOf(tx, service) != partKept
}

func (c *checker) anyPartGivenUp(tx *transaction, by time.Duration) bool {
	return tx != nil && slices.ContainsFunc(tx.services(), func(service string) bool { return c.givenUp(tx, service, by) })
}

// keyGivenUpBy is givenUp for the part that claimed a commit's key. Any of its service's shards may have.
func (c *checker) keyGivenUpBy(commit *transaction, by time.Duration) bool {
	return slices.ContainsFunc(commit.services(), func(service string) bool {
		return c.givenUp(commit, service, by) && unsharded(service) == c.booking(commit.Booking).keyAt
	})
}

// countRetryOfALostKey tells a repeat that is told of its loss from one that only met the store's hold on all its keys.
func (c *checker) countRetryOfALostKey(e event, resultLost bool) {
	switch {
	case resultLost && e.Repeated, e.Result == unknown && strings.Contains(e.Text, keelwright.ErrLost.Error()):
		c.counts[lostKeysRetried]++
	case e.Result == unknown && asksForAList(e.Text):
		c.counts[heldKeysRetried]++
	}
}
