package dispute

import "github.com/keelwright/keelwright/internal/protocol"

// A Case is what one acceptor has saved, or has had from the others, about one presumed abort.
type Case struct {
	Disputed bool // by a credential that is not revoked
	Told     bool // somebody may have been told of the abort, so it stands
	Agreed   bool // we have agreed to an operator's commit, or all of a group before ours did
	Order    protocol.Outcome

	// AnyTold says that a build up to 28b0bb78 has told aborts of the epoch, and has not saved which.
	AnyTold bool
}

// InDispute reports whether a dispute stands.
func (c Case) InDispute() bool { return c.Disputed && !c.Told }

// Bound reports whether we have agreed to a commit that the rest may agree to. A member that has told the abort never will.
func (c Case) Bound() bool { return c.Agreed && !c.Told }

// Overruled reports whether there is an order, or may be one that we have yet to hear of.
func (c Case) Overruled() bool { return c.Order != protocol.Undecided || c.Bound() }

// MayTell reports whether the abort may be told after a round, once it is saved that it was. ours says that our group
// answers for the transaction. Once somebody has told it, anybody may.
func (c Case) MayTell(v Verdict, ours bool) bool {
	return !c.Overruled() && (c.Told || ours && (v == Refuted || v == Unopposed && !c.Disputed))
}

// MayForce reports whether an operator may give an order. That takes no dispute: whoever could dispute the abort may be
// gone for good, and until the abort is told, an order contradicts nothing that anybody has heard.
func (c Case) MayForce() bool { return !c.Told || c.Overruled() }

// Allows reports whether an order is in keeping with what may have been told or ordered already.
func (c Case) Allows(order protocol.Outcome) bool {
	switch {
	case c.Order != protocol.Undecided:
		return order == c.Order
	case order == protocol.Aborted:
		return !c.Bound()
	}
	return c.Bound() || !c.AnyTold
}
