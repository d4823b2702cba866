// Package marks is a model of how a store is told from its copies; see protocol.StoreMark.
//
// A few processes each serve one of two volumes. The second volume is a copy of the first, made at any moment. The
// board stands for a majority of the acceptors, so a post is one step. A process looks at the board in one step and
// acts in another, any process may seem dead or have its key replaced at any time, and no timer holds anybody back.
package marks

import "fmt"

const processes = 3

// Rules are what a test may weaken.
type Rules struct {
	VouchBlindly    bool // a verdict does not depend on finding the mark
	WorkAtOnce      bool // a newcomer does not look at the board again after it has posted Serving
	TrustOldMarks   bool // one that nobody has vouched for serves beside those whose marks it has
	OverlookVouched bool // or takes over though another has been vouched for, and is about to serve
	OneWayProof     bool // one that is vouched for need not have its voucher's mark
	CallSuperseded  bool // the acceptors give work to one whose mark has been set aside
	ForgetCopies    bool // a store with a foreign mark may be served alone
	LapseOnRotation bool // a verdict ends when its judge's key is replaced
}

type markState uint8

const (
	unposted markState = iota
	asking
	foreign
	vouched
	serving
	setAside // superseded, or lost
)

type stage uint8

const (
	unborn stage = iota
	wrote        // its mark
	asked
	looked // at the board
	posted // Serving
	working
	stopped
)

type set uint8 // of processes

func (s set) has(i int) bool { return s&(1<<i) != 0 }

type process struct {
	stage   stage
	volume  int
	saw     set // those who were serving when it looked
	voucher set
	vouched bool
}

type state struct {
	processes [processes]process
	board     [processes]markState
	volumes   [2]set // whose marks each has
	copied    bool
	lapsed    set // whose verdicts the board no longer shows
}

func (s state) inState(want markState) (all set) {
	for i, m := range s.board {
		if m == want {
			all |= 1 << i
		}
	}
	return all
}

func (s *state) raise(who set, to markState) {
	for i := range s.board {
		if who.has(i) {
			s.board[i] = max(s.board[i], to)
		}
	}
}

// next returns every state that one step leads to, or the rule that such a step would break.
func (r Rules) next(s state) (all []state, broken string) {
	if !s.copied {
		n := s
		n.volumes[1], n.copied = s.volumes[0], true
		all = append(all, n)
	}
	if r.LapseOnRotation {
		n := s
		n.lapsed = s.inState(foreign)
		all = append(all, n)
	}
	for i, p := range s.processes {
		me, has := set(1<<i), s.volumes[p.volume]
		others := s.inState(serving) &^ me
		step := func(to stage, change func(*state)) {
			n := s
			if n.processes[i].stage = to; change != nil {
				change(&n)
			}
			all = append(all, n)
		}
		switch p.stage {
		case unborn:
			for v := range s.volumes {
				if v == 0 || s.copied {
					step(wrote, func(n *state) { n.processes[i].volume, n.volumes[v] = v, n.volumes[v]|me })
				}
			}
		case wrote:
			step(asked, func(n *state) { n.raise(me, asking) })
		case asked:
			known, shown := s.inState(foreign)&has != 0, s.inState(foreign)&^s.lapsed
			switch {
			case s.board[i] == vouched && (p.voucher&others&has != 0 || r.OneWayProof):
				step(looked, func(n *state) { n.processes[i].vouched = true })
			case shown.has(i), shown&has != 0 && !r.ForgetCopies:
				step(stopped, nil)
			case known:
				return nil, "a known copy takes over"
			default:
				step(looked, func(n *state) { n.processes[i].saw = others })
			}
		case looked:
			step(posted, func(n *state) {
				n.raise(me, serving)
				n.raise(p.saw, setAside)
			})
		case posted:
			rivals := others
			if !p.vouched && !r.OverlookVouched {
				rivals |= s.inState(vouched)
			}
			if p.vouched || r.TrustOldMarks {
				rivals &^= has
			}
			if rivals == 0 || r.WorkAtOnce {
				step(working, nil)
			} else {
				step(stopped, nil)                                         // they are live, so it gives way. To ask again is to be another process
				step(posted, func(n *state) { n.raise(rivals, setAside) }) // or they seem dead
			}
		}
		for j := range processes {
			if verdict := foreign; p.stage == working && s.board[i] == serving && s.board[j] == asking {
				if has.has(j) || r.VouchBlindly {
					verdict = vouched
				}
				if verdict == vouched && !has.has(j) {
					return nil, "a copy is vouched for"
				}
				step(p.stage, func(n *state) {
					n.raise(1<<j, verdict)
					n.processes[j].voucher = me
				})
			}
		}
	}
	return all, ""
}

// servesBoth reports whether the acceptors would give work to processes on both volumes.
func (r Rules) servesBoth(s state) bool {
	var served [2]bool
	for i, p := range s.processes {
		called := s.board[i] == serving || r.CallSuperseded
		served[p.volume] = served[p.volume] || p.stage == working && called
	}
	return served[0] && served[1]
}

// Check explores every state, and returns how many there are.
func (r Rules) Check() (states int, _ error) {
	seen, together := map[state]bool{{}: true}, false
	for queue := []state{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		all, broken := r.next(s)
		if r.servesBoth(s) {
			broken = "both volumes are served at once"
		}
		if broken != "" {
			return len(seen), fmt.Errorf("%s, in %+v", broken, s)
		}
		together = together || s.inState(serving) == 1<<processes-1 && s.processes[0].stage == working && s.processes[1].stage == working
		for _, n := range all {
			if !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
	}
	if !together {
		return len(seen), fmt.Errorf("replicas never serve together")
	}
	return len(seen), nil
}
