// Progress: a mistake in this file can only cost time.

package acceptor

import "slices"

// A restart leaves a series for each member, which lives for the whole retention. So there may be thousands, and a round
// of maintenance takes only so many. Those with epochs to close or lists to copy get turns of their own as well.

// A rota goes round the series, for one kind of periodic work.
type rota struct {
	live, incomplete int // how far it has got in each of the ledger's lists
	turn             []*series
}

// next returns one round's series, which are all the live ones unless there are many. It also reports whether it has come to their end.
func (r *rota) next(lg *ledger) (_ []*series, last bool) {
	if r.live == 0 {
		lg.live = slices.DeleteFunc(lg.live, (*series).finished)
	}
	if r.incomplete == 0 {
		lg.incomplete = slices.DeleteFunc(lg.incomplete, func(s *series) bool {
			s.listedIncomplete = s.incomplete()
			return !s.listedIncomplete
		})
	}
	r.turn = append(r.turn[:0], nextFew(lg.live, &r.live)...)
	for _, s := range r.turn {
		lg.listIfIncomplete(s)
	}
	for _, s := range nextFew(lg.incomplete, &r.incomplete) {
		if !slices.Contains(r.turn, s) {
			r.turn = append(r.turn, s)
		}
	}
	return slices.DeleteFunc(r.turn, (*series).finished), r.live == 0
}

func nextFew(all []*series, at *int) []*series {
	few := all[min(*at, len(all)):min(*at+seriesPerRound, len(all))]
	if *at += seriesPerRound; *at >= len(all) {
		*at = 0
	}
	return few
}

// incomplete reports whether we lack some of a series' lists.
func (s *series) incomplete() bool { return s.changing() || len(s.Missing) > 0 }

func (lg *ledger) listIfIncomplete(s *series) {
	if !s.listedIncomplete && s.incomplete() {
		s.listedIncomplete, lg.incomplete = true, append(lg.incomplete, s)
	}
}
