package identity

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// This file is a process's side: what it makes of the marks, once it has looked for them in its store.

// A Peer is what a process knows of another's mark.
type Peer struct {
	protocol.StoreMark                    // as the boards have it
	Sought             uint32             // the count that we last looked for, or 0
	Lacked             bool               // and did not find
	Verdict            protocol.MarkState // what we post of it
}

// A View is a process's own mark, and all the others, as the boards have them.
type View struct {
	Own    protocol.StoreMark
	Others []*Peer

	generation uint64
	unasked    bool // an earlier release has served a restored store in that generation, with no operator's word
}

// NewView takes the generation that an operator has given this process, or in which it has served. An operator's word is
// about one store, so for any other process it sets the earlier marks aside only once that store has been served.
func NewView(own protocol.StoreMark, others []*Peer, word uint64) View {
	v := View{Own: own, Others: others, generation: word}
	for _, w := range others {
		if w.State >= protocol.Serving {
			v.generation = max(v.generation, w.Generation)
		}
	}
	v.unasked = slices.ContainsFunc(others, func(w *Peer) bool { return w.State == protocol.Waived && v.current(w) })
	return v
}

// Generation is that of the marks which count.
func (v View) Generation() uint64 { return v.generation }

func (v View) current(w *Peer) bool { return w.Generation >= v.generation }

func (v View) mayHaveServed(w *Peer) bool { return v.current(w) && w.State >= protocol.Serving }

// IsUnserved reports whether no other process has served in this generation.
func (v View) IsUnserved() bool { return !slices.ContainsFunc(v.Others, v.mayHaveServed) }

// GivenUp returns the epochs in which no other process of this generation has prepared anything.
func (v View) GivenUp() (past protocol.Past) {
	for _, w := range v.Others {
		if v.mayHaveServed(w) {
			past = past.Intersection(w.GivenUp)
		}
	}
	return past
}

// Requires reports whether the store must have a mark. That of a writer which has been superseded counts too, since its
// successor's may be the older of the two.
func (v View) Requires(w *Peer) bool {
	return v.current(w) && (w.State == protocol.Serving || w.State == protocol.Superseded && !v.unasked)
}

// Lacks returns a writer whose mark the store must have and does not, or 0.
func (v View) Lacks() protocol.SeriesID {
	if i := slices.IndexFunc(v.Others, func(w *Peer) bool { return w.Lacked && v.Requires(w) }); i >= 0 {
		return v.Others[i].Writer
	}
	return 0
}

// A Step is what a process that lacks nothing does next.
type Step uint8

// The steps.
const (
	Wait     Step = iota
	Stop          // its store is not that of the process which serves
	Join          // it posts that it is serving, beside those who do
	TakeOver      // it posts that it is serving, and that they are not; and looks again
	AskAgain      // with a new mark
	Work
)

// FirstLook is for a process that is asking. Until it has waited, it gives any that is live the time for a verdict.
func FirstLook(v View, waited bool) Step {
	var vouched, overruled, lapsed, others bool
	for _, w := range v.Others {
		serves := w.State == protocol.Serving && v.current(w)
		if w.Writer == v.Own.Judge {
			vouched, overruled = serves && v.Own.State == protocol.Vouched, !v.current(w)
			lapsed = v.Own.State == protocol.Vouched && w.State > protocol.Serving
		}
		// Of those who start together, few should try to take over.
		others = others || w.Live && (serves || w.State == protocol.Asking && w.Writer < v.Own.Writer && !w.Lacked)
	}
	switch {
	case v.Own.State == protocol.Foreign && !overruled:
		return Stop
	case vouched:
		return Join
	case lapsed: // such a mark can get no other verdict, and makes everybody who takes over ask again
		return AskAgain
	case others && !waited:
		return Wait
	}
	for _, w := range v.Others {
		if w.State == protocol.Serving {
			v.supersede(w)
		}
	}
	return TakeOver
}

func (v View) supersede(w *Peer) {
	if w.Verdict = protocol.Superseded; !v.current(w) {
		w.Verdict = protocol.Waived
	}
}

// SecondLook is for a process whose post that it is serving a majority has saved. It looks for anybody who has begun to serve
// since its first look, or is about to. To have such a mark is not enough without a verdict, since our store may have been
// copied just after that was written.
func SecondLook(v View, joined bool) Step {
	step := Work
	for _, w := range v.Others {
		switch {
		case w.State != protocol.Serving && w.State != protocol.Vouched, w.Verdict >= protocol.Superseded:
		case joined && v.current(w):
		case w.Live && v.current(w):
			return AskAgain
		default:
			v.supersede(w)
			step = TakeOver
		}
	}
	return step
}

// Judge has a process that serves answer those who ask. It has raised its own mark since they did, and then looked for theirs.
func Judge(v View) {
	for _, w := range v.Others {
		if w.State == protocol.Asking && w.Sought == w.Count {
			if w.Verdict = protocol.Vouched; w.Lacked {
				w.Verdict = protocol.Foreign
			}
		}
	}
}
