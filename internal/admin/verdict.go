package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// A Verdict is what the acceptors' views of one transaction add up to.
type Verdict struct {
	// Outcome is "committed", "aborted", "expired" or "unknown".
	Outcome string `json:"outcome"`
	// Cause, Service and Reason explain an abort, if some acceptor remembers.
	Cause   string `json:"cause,omitempty"`
	Service string `json:"service,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// While the outcome is unknown: who is driving the transaction, and whose votes they lack.
	Coordinators []uint16  `json:"coordinators,omitempty"`
	WaitingFor   []string  `json:"waiting_for,omitempty"`
	Progress     *Progress `json:"progress,omitempty"` // of the one that has had it longest
	// Orphaned means that votes were accepted, yet no acceptor that answered drives the
	// transaction or knows its outcome. Only a lookup, through the protocol, can tell it.
	Orphaned bool `json:"orphaned,omitempty"`
	// Undecidable means that every acceptor answered, and that none can ever learn the outcome.
	Undecidable bool `json:"undecidable,omitempty"`
	// Presumed means that the acceptors had no record of it, and have yet to hear from its services that none applied it.
	Presumed bool `json:"presumed,omitempty"`
	// Forced is the outcome that an operator has had the services told, while the acceptors know none of their own.
	Forced string `json:"forced,omitempty"`
}

// Presumed is what a [Transaction] has accepted if its abort is only presumed.
const Presumed = "presumed"

// Conclude sums up the views. It only repeats an outcome that some acceptor knows, and never
// counts accepted votes itself: the quorum rule has one home, in the protocol.
func Conclude(answers []Answer[Transaction]) Verdict {
	pending := Verdict{Outcome: keelwright.Unknown.String()}
	var known *Transaction
	var accepted bool
	for _, a := range answers {
		tx := a.View
		if tx == nil {
			continue
		}
		if tx.detail() > known.detail() {
			known = tx
		}
		accepted = accepted || tx.Accepted != ""
		pending.Presumed = pending.Presumed || tx.Accepted == Presumed && tx.Forced == ""
		pending.Forced = cmp.Or(pending.Forced, tx.Forced)
		if tx.Coordinating {
			pending.Coordinators = append(pending.Coordinators, a.Acceptor)
			if p := tx.Progress; p != nil && (pending.Progress == nil || p.Age > pending.Progress.Age) {
				pending.Progress = p
			}
			if pending.WaitingFor == nil {
				pending.WaitingFor = tx.Voters("waiting")
			}
		}
	}
	if known != nil {
		return Verdict{Outcome: known.Outcome, Cause: known.Cause, Service: known.Service, Reason: known.Reason}
	}
	pending.Undecidable = !pending.Presumed && len(answers) > 0 && !slices.ContainsFunc(answers, func(a Answer[Transaction]) bool { return a.View == nil || !a.View.Undecidable })
	pending.Orphaned = accepted && pending.Coordinators == nil && !pending.Undecidable
	return pending
}

// Summary is the verdict in a sentence.
func (v Verdict) Summary() string {
	switch {
	case v.Outcome == keelwright.Committed.String():
		return "committed: every service applies its part."
	case v.Outcome == keelwright.Aborted.String():
		why := slices.DeleteFunc([]string{v.Service, v.Cause, v.Reason}, func(s string) bool { return s == "" })
		if len(why) == 0 {
			return "aborted: no service applies its part."
		}
		return fmt.Sprintf("aborted (%s): no service applies its part.", strings.Join(why, ": "))
	case v.Outcome == keelwright.Expired.String():
		return "expired: it was decided too long ago to tell how, and may have committed."
	case v.Forced != "":
		return fmt.Sprintf("forced: the acceptors could not tell the outcome, and an operator has had its services told that it %s.", v.Forced)
	case v.Undecidable:
		return "unknown for good: a majority of the disks have been lost since it began, or it never did. See `keelwright force --help`."
	case v.Presumed:
		return "unknown: the acceptors have no record of it, and say that it aborted only once none of its services has applied it. Start any that is down. If one is gone for good, or has applied its part, see `keelwright force --help`."
	case v.Progress != nil:
		return fmt.Sprintf("undecided for %v: acceptor %d is waiting for %s.", v.Progress.Age.Round(time.Millisecond), v.Progress.Coordinator, v.Progress.WaitingFor())
	case v.Orphaned:
		return "unknown: votes were accepted, so it may have committed. A lookup can tell, once a majority answers."
	}
	return "unknown: no acceptor that answered has a record of it. That is not an abort: it may yet be submitted."
}

// detail ranks views by how much they tell of the outcome.
func (tx *Transaction) detail() int {
	switch {
	case tx == nil || tx.Outcome == "":
		return 0
	case tx.Outcome == keelwright.Expired.String():
		return 1
	case tx.Cause == "" && tx.Service == "":
		return 2
	case tx.Service == "":
		return 3
	}
	return 4
}

// Voters returns the services whose vote is the given one.
func (tx *Transaction) Voters(vote string) (services []string) {
	for _, v := range tx.Votes {
		if v.Vote == vote {
			services = append(services, v.Service)
		}
	}
	return services
}
