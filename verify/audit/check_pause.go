//go:build linux

package main

import (
	"slices"
	"time"
)

// The promises about pauses, and about finding a way round a network that has changed.
const (
	booksBalance = "books-balance"
	pauseHolds   = "pause-holds"
	workResumes  = "work-resumes"
	backOnUDP    = "back-on-udp"
)

func (c *checker) checkPauses(events []event, all []*transaction) {
	books := map[[2]string]map[string]bool{} // by pause and service
	for _, e := range events {
		switch {
		case e.Kind == copied:
			has := map[string]bool{}
			for _, entry := range e.Runs {
				has[entry] = true
			}
			books[[2]string{e.Work, e.Node}] = has
		case e.Kind == stoodStill && e.Result == confirmed:
			c.counts[pausesHeld]++
			for _, tx := range all {
				c.checkBalance(tx, e, func(service string) bool {
					has := books[[2]string{e.Work, service}]
					return has[tx.Tx] || has[tx.Booking]
				})
			}
		case e.Kind == stoodStill && e.Result == refused:
			c.fail(pauseHolds, "", "it should have held, but said: %s%s", e.Text, c.machineDuring(e.Since, e.At))
		case e.Kind == stoodStill:
			c.counts[pausesBroken]++
		case e.Kind == workDue:
			c.checkResumed(e, all)
		case e.Kind == stillOnTCP && e.Count > 0:
			c.fail(backOnUDP, "", "%d sessions too many were on TCP %v after UDP began to pass", e.Count, e.At-e.Since)
		}
	}
}

// checkBalance wants a commit that any paused store had prepared by the command's end to have been applied in all before its start.
func (c *checker) checkBalance(tx *transaction, pause event, inCopy func(service string) bool) {
	if tx.outcome != committed {
		return
	}
	services := slices.DeleteFunc(tx.services(), func(service string) bool { return !slices.Contains(pause.Callees, service) })
	if e, _ := tx.first(learned, "", ""); len(services) == 0 && pause.Since < tx.At && e.At < pause.At {
		c.counts[besidePause]++
	}
	if !slices.ContainsFunc(services, inCopy) && !slices.ContainsFunc(tx.events, func(e event) bool {
		return e.isYes() && e.At < pause.At && slices.Contains(services, e.Node)
	}) {
		return
	}
	for _, service := range services {
		if e, ok := tx.first(learned, service, ""); !ok || e.At > pause.Since {
			c.fail(booksBalance, tx.Tx, "the pause held, but %s learned of the commit %v after the command began", service, e.At-pause.Since)
		} else if !inCopy(service) && (tx.Booking == "" || slices.Contains(tx.Callees, service)) { // a key alone makes no entry
			c.fail(booksBalance, tx.Tx, "the pause held, but the copy of %s had not applied it, %v after it learned of the commit", service, pause.At-e.At)
		}
	}
}

// checkResumed wants something to be begun and committed in a stretch, with the service if it names one.
func (c *checker) checkResumed(due event, all []*transaction) {
	if !slices.ContainsFunc(all, func(tx *transaction) bool {
		e, ok := tx.first(learned, due.Service, committed)
		return ok && tx.At > due.Since && e.At < due.At
	}) {
		c.fail(workResumes, "", "nothing committed in the %v after %s%s", due.At-due.Since, due.Text, c.machineDuring(due.Since, due.At))
	}
}

// afterPauses returns when a call's five seconds began, which is once no pause kept its transaction from every service.
// It also returns when the last such pause ended.
func (c *checker) afterPauses(tx *transaction, from time.Duration, call event) (sent, resumed time.Duration) {
	reached := forever
	if e, ok := tx.first(asked, "", ""); ok {
		reached = e.At
	}
	resumed = from
	for _, o := range c.outages {
		if _, named := tx.Ops[o.node]; named && o.kind == stuck && o.peer == pauser && o.mayStart < call.At {
			resumed = max(resumed, min(o.mayEnd, call.At))
		}
	}
	return max(from, min(resumed, reached)), resumed
}

const repeatedInAPause = ", as a repeat that a pause held back"

// describePause marks out a call that was not its transaction's only one, and would be in time if counted from the end of a pause.
func (c *checker) describePause(tx *transaction, call event, n need) string {
	_, resumed := c.afterPauses(tx, call.Since, call)
	if call.Kind == told && resumed > call.Since && c.waited(resumed, call.At, withFewest(n)) <= goodSpell &&
		slices.ContainsFunc(tx.events, func(e event) bool { return e.Kind == told && e.Since != call.Since && e.Since < call.At }) {
		return repeatedInAPause
	}
	return ""
}
