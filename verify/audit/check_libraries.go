//go:build linux

package main

import (
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
)

// replySlack is how long after its time limit a library may answer: "a second or two" for the connection
// to the agent, and "a moment".
const replySlack = 3 * time.Second

// checkLibraries holds what the libraries answered to the ledgers, and to later lookups. Nobody outside sees
// the votes behind an agent, so a booking has committed if its runs are in the ledgers.
func (c *checker) checkLibraries(events []event) {
	runs, calls, outcomes := map[string][]libraryRun{}, map[string]event{}, map[string]string{}
	for _, e := range events {
		switch e.Kind {
		case ran:
			run := parseLibraryRun(e.Text)
			if runs[run.booking] = append(runs[run.booking], run); run.service != e.Node {
				c.fail(rightPayload, "", "%s has the run %q", e.Node, e.Text)
			}
		case called:
			calls[e.Call] = e
		case resolved:
			c.checkLibraryLookup(e, outcomes)
		case lockSeen:
			c.checkSeenLock(e)
		}
	}
	for booking, applied := range runs {
		c.counts[committed]++
		places := map[int]bool{}
		for _, run := range applied {
			if run.place >= 0 && run.call == applied[0].call {
				places[run.place] = true
			}
		}
		if len(places) != applied[0].writes || len(applied) != len(places) {
			c.fail(exactlyOnce, "", "booking %s has %d writes, but %q were applied", booking, applied[0].writes, applied)
		}
	}
	ids := map[string]string{}
	for _, e := range events {
		if e.Kind != called {
			continue
		}
		var winner event // the call whose runs were applied
		applied := runs[e.Booking]
		if applied != nil {
			winner = calls[applied[0].call] // zero if its client was killed
			winner.Call = applied[0].call
		}
		c.checkLibraryCall(e, winner, applied, outcomes[e.Tx])
		if e.Result == committed || e.Result == unapplied {
			if id, ok := ids[e.Booking]; ok && id != e.Tx {
				c.fail(oneCommit, e.Tx, "booking %s had already committed as %s", e.Booking, id)
			}
			ids[e.Booking] = e.Tx
		}
	}
	c.checkLibraryProgress(slices.Collect(maps.Values(calls)))
}

func (c *checker) checkLibraryCall(e, winner event, applied []libraryRun, outcome string) {
	c.counts["called "+e.Result]++
	c.checkReplyTime(e)
	switch e.Result {
	case committed, unapplied:
		if c.counts["committed by "+e.Peer]++; e.Repeated {
			c.counts["keys repeated"]++
		}
		var numbers []string
		for _, run := range applied {
			numbers = append(numbers, run.number)
		}
		switch {
		case applied == nil:
			c.fail(exactlyOnce, e.Tx, "%s was told that booking %s had committed, but nothing was applied", e.Peer, e.Booking)
		case outcome == aborted:
			c.fail(oneOutcome, e.Tx, "%s was told committed, and a lookup aborted", e.Peer)
		case e.Repeated == (winner.Call == e.Call):
			c.fail(oneCommit, e.Tx, "%s was told that repeated is %v", e.Peer, e.Repeated)
		case e.Result == committed && e.Work != "commit" && !sameSet(e.Runs, numbers):
			c.fail(sawWhatCommits, e.Tx, "%s was given %q, but %q were applied", e.Peer, e.Runs, numbers)
		}
	case aborted, refused:
		// A call that was never answered may have been submitted at any later time.
		earlier := winner.At != 0 && winner.Result != unanswered && winner.At < e.Since
		if winner.Call == e.Call || earlier || outcome == committed {
			c.fail(errorIsFinal, e.Tx, "%s was told %s (%s %s), but booking %s committed", e.Peer, e.Result, e.Cause, e.Text, e.Booking)
		} else if e.Cause == keelwright.CauseDeclined.String() && e.Text != declineReason(e.Booking) {
			c.fail(honestAnswer, e.Tx, "%s was told that %q declined with %q, which it did not", e.Peer, e.Service, e.Text)
		}
	case unknown:
		switch {
		case e.Tx == "" && !e.Keyed:
			c.fail(honestAnswer, "", "%s was told unknown for booking %s, with neither an id nor a key to find out by", e.Peer, e.Booking)
		case outcome == committed && applied == nil, outcome == aborted && applied != nil && !e.Keyed:
			c.fail(exactlyOnce, e.Tx, "a lookup said %s, and %q were applied", outcome, applied)
		case outcome != "":
			c.counts["unknown and then settled"]++
		}
	case unanswered:
	default:
		c.fail(honestAnswer, e.Tx, "%s got %q for booking %s", e.Peer, e.Result, e.Booking)
	}
}

func (c *checker) checkLibraryLookup(e event, outcomes map[string]string) {
	c.counts["resolved "+e.Result]++
	switch e.Result {
	case committed, aborted:
		if first, ok := outcomes[e.Tx]; ok && first != e.Result {
			c.fail(oneOutcome, e.Tx, "one lookup said %s, and a later one %s", first, e.Result)
		}
		outcomes[e.Tx] = e.Result
	case unknown, unanswered:
		if e.Node == inspector {
			c.fail(answered, e.Tx, "no answer with everything mended")
		}
	default:
		c.fail(honestAnswer, e.Tx, "a lookup by %s gave %q", e.Peer, e.Result)
	}
	if e.Node == inspector || c.during(e.Since, e.At)[fault{down, e.Peer + appSuffix, ""}] || c.during(e.Since, e.At)[fault{down, e.Node, ""}] {
		return
	}
	wait := c.waited(e.Since, e.At, need{asker: e.Peer, services: slices.Collect(maps.Keys(c.stores)), minted: 0, mayBeLost: true})
	if c.slowestAnswer = max(c.slowestAnswer, wait); wait > goodSpell {
		c.fail(answered, e.Tx, "a lookup by %s took %v, the last %v with a majority%s", e.Peer, e.At-e.Since, wait, c.machineDuring(e.At-wait, e.At))
	}
}

// checkReplyTime expects an answer of some kind in time, unless the caller, the application or its agent was stopped.
// A run returns only once its function has. So it also gets the time that its script sleeps, and is not timed if whatever that may call was stopped.
func (c *checker) checkReplyTime(e event) {
	limit, needed := e.Wait+replySlack, []string{e.Node, e.Peer + appSuffix, e.Peer + agentSuffix, network}
	if e.Work == "run" {
		limit += e.Sleeps
		for _, service := range e.Callees {
			needed = append(needed, service, service+appSuffix, service+agentSuffix)
		}
	}
	if e.At-e.Since <= limit {
		return
	}
	fs := c.during(e.Since, e.At)
	if !slices.ContainsFunc(needed, func(node string) bool { return fs[fault{down, node, ""}] }) {
		c.fail(answered, e.Tx, "%s's %s was %s after %v, with a limit of %v%s", e.Peer, e.Work, e.Result, e.At-e.Since, e.Wait, c.machineDuring(e.Since, e.At))
	}
}

// checkSeenLock holds a database transaction to P4. Which services it has is not known, so all must be able to talk.
func (c *checker) checkSeenLock(e event) {
	c.counts["locks seen"]++
	wait := c.waited(e.Since, e.At, need{asker: e.Node, services: slices.Collect(maps.Keys(c.stores)), minted: e.Since})
	if c.slowestLock = max(c.slowestLock, wait); wait > goodSpell {
		c.fail(locksFreed, "", "%s had the transaction %q for %v, the last %v with a majority%s", e.Node, e.Text, e.At-e.Since, wait, c.machineDuring(e.At-wait, e.At))
	}
}

// checkLibraryProgress expects each library to commit again, in the two seconds that follow five without any fault.
func (c *checker) checkLibraryProgress(calls []event) {
	const enough = 20 // tries, so that it cannot be bad luck
	for _, o := range c.outages {
		from, to := o.mayEnd+goodSpell, o.mayEnd+goodSpell+2*time.Second
		if o.mayEnd == forever || len(c.during(o.mayEnd, to)) > 0 {
			continue
		}
		tries, commits := map[string]int{}, map[string]int{}
		for _, e := range calls {
			if from <= e.Since && e.Since < to {
				if tries[e.Peer]++; e.Result == committed {
					commits[e.Peer]++
				}
			}
		}
		for service, n := range tries {
			if commits[service] > 0 {
				c.counts["recoveries"]++
			} else if n >= enough {
				c.fail(commitsAgain, "", "none of %s's %d tries committed, five seconds after %s was back%s", service, n, o.node, c.machineDuring(from, to))
			}
		}
	}
}
