//go:build linux

package main

import (
	"slices"
	"strings"
	"time"
)

// The promises about which store may be served.
const (
	lossRefused     = "loss-refused"
	needsNoOperator = "needs-no-operator"
	wordIsALine     = "word-is-a-line"
	foreignParts    = "foreign-parts"
)

const lossesRefused = "stores refused for the commits that they lacked"

// noticeTime is how long a service may go on taking work after its database has gone back under it: "about a second".
const noticeTime = 2 * time.Second

// checkAdmissions wants a store to be refused if it lacks a commit, and never if it has lost nothing.
func (c *checker) checkAdmissions(all []*transaction) {
	if len(c.storeLosses) == 0 && len(c.admissions) == 0 {
		return
	}
	asks := map[string][]time.Duration{}
	for _, tx := range all {
		for _, e := range tx.events {
			if e.Kind == asked {
				asks[e.Node] = append(asks[e.Node], e.At)
			}
		}
	}
	for service, losses := range c.storeLosses {
		for _, loss := range losses {
			if i := slices.IndexFunc(all, func(tx *transaction) bool { return tx.wentWith(loss) }); i >= 0 {
				c.checkRefused(loss, all[i], asks[service], all)
			}
		}
	}
	for service, events := range c.admissions {
		var stop event
		for _, e := range events {
			switch e.Kind {
			case turnedAway:
				stop = e
				c.checkReasonToStop(e, asks[service])
			case admitted:
				c.checkWord(stop, e, all)
			}
		}
	}
}

// wentWith reports whether somebody had been told of a commit before a store went back, and its part is gone for that.
func (tx *transaction) wentWith(loss event) bool {
	vote, hasVoted := tx.first(voted, loss.Node, prepared)
	_, inLedger := tx.first(applied, loss.Node, "")
	return tx.outcome == committed && tx.Booking == "" && hasVoted && vote.At > loss.Since && !inLedger &&
		slices.ContainsFunc(tx.events, func(e event) bool { return e.isOutcome() && e.At < loss.At })
}

// checkRefused wants a store that lacks a commit to be given no work before the operator's word, and its service to
// stop within five seconds of reaching a majority.
func (c *checker) checkRefused(loss event, lost *transaction, asks []time.Duration, all []*transaction) {
	service := loss.Node
	next := func(k kind) time.Duration {
		if i := slices.IndexFunc(c.admissions[service], func(e event) bool { return e.Kind == k && e.At > loss.At }); i >= 0 {
			return c.admissions[service][i].At
		}
		return forever
	}
	stop, word := next(turnedAway), next(admitted)
	checks := service // the process that must check the store before it serves, unless it was running already
	if c.boots[service+agentSuffix] != nil {
		checks += agentSuffix
	}
	from := min(c.nextBoot(checks, loss.At), loss.At+noticeTime)
	_, onDatabase := databases[c.stores[service]]
	votedMeanwhile := func(tx *transaction) bool {
		ask, _ := tx.first(asked, service, "")
		vote, ok := tx.first(voted, service, prepared)
		return ok && ask.At > loss.At && vote.At < word
	}
	switch {
	case stop == forever:
		c.fail(lossRefused, lost.Tx, "%s's store had lost it, and was never refused", service)
	case anyBetween(asks, from, word):
		c.fail(lossRefused, lost.Tx, "%s's store had lost it, and was given work before the operator's word", service)
	case onDatabase && slices.ContainsFunc(all, votedMeanwhile): // such a store sees its failover, even while it runs
		c.fail(lossRefused, lost.Tx, "%s's database had lost it, and voted before the operator's word", service)
	case c.waited(loss.At, stop, need{asker: service, minted: loss.At}) > goodSpell:
		c.fail(lossRefused, lost.Tx, "%s's store had lost it, and was refused only after %v%s", service, stop-loss.At, c.machineDuring(stop-goodSpell, stop))
	default:
		c.counts[lossesRefused]++
	}
}

// checkReasonToStop allows a refusal for a loss that has not yet been accepted and served.
func (c *checker) checkReasonToStop(stop event, asks []time.Duration) {
	c.counts["stores refused"]++
	var lost, word time.Duration // the last of each
	for _, loss := range c.storeLosses[stop.Node] {
		if loss.At < stop.At {
			lost = loss.At
		}
	}
	for _, e := range c.admissions[stop.Node] {
		if e.At < stop.At && e.Kind == admitted {
			word = e.At
		}
	}
	switch {
	case lost == 0:
		c.fail(needsNoOperator, "", "%s had lost nothing, and stopped: %s", stop.Node, stop.Text)
	case word < lost:
	case c.nextBoot(stop.Node, word+restartTime) < stop.At && !anyBetween(asks, word, stop.At): // it was killed before it could use the word
	default:
		c.fail(needsNoOperator, "", "%s had lost nothing since the operator's word, and stopped: %s", stop.Node, stop.Text)
	}
}

// checkWord lets a store prepare nothing in the epochs that an operator's word gave up, since a later loss there would pass unseen.
// Those are the epoch of the lost transaction that its stop named, and all that were over. The news of an epoch's end may meet a stall.
func (c *checker) checkWord(stop, word event, all []*transaction) {
	seriesOf := func(epoch string) string { return epochOf(strings.TrimSuffix(epoch, "-")) }
	current, lost := map[string]string{}, map[string]string{} // by series; ids sort in the order of their epochs
	for epoch, seen := range c.epochs {
		if seen < word.At-longestStall {
			current[seriesOf(epoch)] = max(current[seriesOf(epoch)], epoch)
		}
	}
	if i := slices.IndexFunc(all, func(tx *transaction) bool { return strings.Contains(stop.Text, tx.Tx) }); i >= 0 {
		lost[seriesOf(epochOf(all[i].Tx))] = epochOf(all[i].Tx)
	}
	for _, tx := range all {
		epoch := epochOf(tx.Tx)
		last, hasLost := lost[seriesOf(epoch)]
		if (epoch < current[seriesOf(epoch)] || hasLost && epoch <= last) &&
			slices.ContainsFunc(tx.events, func(e event) bool { return e.Kind == locked && e.Node == word.Node && e.At > word.At }) {
			c.fail(wordIsALine, tx.Tx, "%s prepared it after the operator's word had given up its epoch; its id is from %v before", word.Node, word.At-tx.At)
		}
	}
}

func anyBetween(times []time.Duration, from, to time.Duration) bool {
	return slices.ContainsFunc(times, func(t time.Duration) bool { return from < t && t < to })
}
