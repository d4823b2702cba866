package dispute

import "github.com/keelwright/keelwright/internal/protocol"

// A Cause is why an abort is only presumed.
type Cause uint8

// The causes.
const (
	// LostWrites may have taken every record of a commit. A service that has applied its part may be all that is left of it,
	// so each is waited for, however long it is away.
	LostWrites Cause = iota

	// Replacement lets the old machine commit, but only through every service's register. So whoever still holds a part is a
	// witness, and a service that is away can be passed over.
	Replacement
)

// A Verdict is what a round's answers come to.
type Verdict uint8

// The verdicts.
const (
	Open      Verdict = iota // an answer is missing
	Disputed                 // a service says that it has applied its part, or accepted its commit
	Unopposed                // none does, and nobody is left to wait for
	Refuted                  // a service has vetoed its part, so the transaction can never have committed
)

// A Set has bit i set for the i-th service of a round.
type Set uint64

// Has reports whether the i-th service is in the set.
func (s Set) Has(i int) bool { return s&(1<<i) != 0 }

// A Round is what a transaction's services have said of their parts, since one acceptor began to ask.
type Round struct {
	everybody Set
	whole     bool

	reported  Set // with the state of its part
	unapplied Set // it had not applied its part when it answered
	forgot    Set // its floor has passed the part, so only its receipts can say what became of it
	never     Set // it does not hold its part, never will, and has not applied it
	vetoed    Set
	applied   Set
}

// NewRound begins a round with the services of a roster, which is whole. An id alone has only the tag of the first
// service, and a round that is not whole is with those that have this tag.
func NewRound(services int, whole bool) Round {
	protocol.Assert(services <= protocol.MaxServices, "each service has a bit")
	return Round{everybody: 1<<services - 1, whole: whole}
}

// Whole reports whether the round is with all of the transaction's services.
func (r Round) Whole() bool { return r.whole }

// Certain reports whether every service of the round has a part.
func (r Round) Certain() bool { return r.whole || r.everybody == 1 }

// OnReport takes the i-th service's answer to an inquiry.
func (r *Round) OnReport(i int, m protocol.Report) {
	it := Set(1) << i
	switch r.reported |= it; {
	case m.State == protocol.PartVetoed:
		r.vetoed, r.never, r.unapplied = r.vetoed|it, r.never|it, r.unapplied|it
	case m.State == protocol.PartForgotten:
		r.forgot |= it
	case m.State == protocol.PartCommitted,
		m.Outcome == protocol.Committed: // a majority accepted that first, so we should have had a record
		r.applied |= it
	default:
		r.unapplied |= it
	}
}

// OnTestimony takes the i-th service's answer to a question. Once the retention has passed a service may have dropped its
// receipt, and a denial shows nothing.
func (r *Round) OnTestimony(i int, applied, pastRetention bool) {
	switch it := Set(1) << i; {
	case applied:
		r.applied |= it
	case !pastRetention:
		r.unapplied, r.never = r.unapplied|it, r.never|r.forgot&it
	}
}

// Verdict sums up the answers. away is the services that cannot be expected to answer.
func (r Round) Verdict(cause Cause, away Set) Verdict {
	switch {
	case r.vetoed != 0 && r.Certain():
		return Refuted
	case r.applied != 0:
		return Disputed
	case cause == Replacement && r.Silent()&^away == 0:
		return Unopposed
	case cause == LostWrites && r.Silent() == 0 && r.everybody != 0:
		return Unopposed
	}
	return Open
}

// Silent is the services whose answers are missing. While the roster is not known a first service that may hold its part
// has not answered, since another could have applied its own.
func (r Round) Silent() Set {
	if !r.whole {
		return r.Unfinished()
	}
	return r.everybody &^ (r.unapplied | r.applied)
}

// Unfinished is the services whose answers could still change.
func (r Round) Unfinished() Set { return r.everybody &^ (r.never | r.applied) }

// Reported is the services that have answered an inquiry, and Forgot those of them that only a question can get further with.
func (r Round) Reported() Set { return r.reported }

// Forgot is described at [Round.Reported].
func (r Round) Forgot() Set { return r.forgot }

// Applied is the services that dispute the abort.
func (r Round) Applied() Set { return r.applied }

// Witnessed reports whether a service that has a part has shown that it will never commit, and has not.
func (r Round) Witnessed() bool { return r.never != 0 && (r.whole || r.never == r.everybody) }

// HeldByNone reports whether every service has shown that. No order of an operator's can then apply a part.
func (r Round) HeldByNone() bool { return r.whole && r.never == r.everybody }
