// Package marks is a model of how a store is told from its copies. It calls the rules of package identity, and supplies
// only their surroundings.
//
// A few processes each serve one of two volumes. The second volume is a copy of the first, made at any moment, and an
// operator may give one process the word to serve it. The board stands for a majority of the acceptors, so a post is one
// step. A process looks at the board in one step and acts in another, any process may seem dead at any time, and no timer
// holds anybody back.
package marks

import (
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

const (
	processes = 3
	maxCount  = 3
)

// Rules are what a test may weaken. Mistakes in package identity itself are planted by verify/mutants.
type Rules struct {
	WorkAtOnce      bool // a newcomer does not look at the board again after it has posted Serving
	CallSuperseded  bool // the acceptors give work to one whose mark has been set aside
	OverlookCommits bool // a newcomer looks only for marks
	CommitsOnlyOnce bool // or does not look for the commits again once it has superseded the others
	CoverUnraised   bool // the acceptors drop commits for a mark that was raised before them
}

type stage uint8

const (
	unborn stage = iota
	wrote        // its mark
	asked
	looked // at the board
	posted // Serving
	working
	gaveWay
	stopped
)

type set uint8 // of processes

type process struct {
	stage                      stage
	volume                     uint8
	word, generation, servedIn uint8
	joined                     bool
	verdicts                   [processes]protocol.MarkState
}

type mark struct {
	count, generation, judge uint8 // with a count of 0, it has not been posted
	state                    protocol.MarkState
}

type volume struct {
	counts  [processes]uint8
	commits set // each process makes at most one
}

type state struct {
	processes  [processes]process
	board      [processes]mark
	volumes    [2]volume
	copied     bool
	generation uint8
	accepted   set // the commits that no mark covers
}

func (m mark) of(i int) protocol.StoreMark {
	return protocol.StoreMark{Writer: protocol.SeriesID(i + 1), Count: uint32(m.count), State: m.state, Generation: uint64(m.generation), Judge: protocol.SeriesID(m.judge)}
}

func (s *state) merge(i int, news mark) {
	m := identity.MergeMark(s.board[i].of(i), news.of(i))
	s.board[i] = mark{uint8(m.Count), uint8(m.Generation), uint8(m.Judge), m.State}
}

// post puts a process's mark on the board, and its verdicts if it is still serving.
func (s *state) post(i int, as protocol.MarkState) {
	p := s.processes[i]
	s.merge(i, mark{count: s.volumes[p.volume].counts[i], generation: p.generation, state: as})
	for j, verdict := range p.verdicts {
		if s.board[i].state == protocol.Serving && verdict != protocol.Asking {
			s.merge(j, mark{state: verdict, judge: uint8(i + 1)})
		}
	}
}

// view is what a process knows once it has read the board, and then its volume.
func (s *state) view(i int, live bool) identity.View {
	p := s.processes[i]
	var others []*identity.Peer
	for j, m := range s.board {
		if j != i && m.count > 0 {
			w := &identity.Peer{StoreMark: m.of(j), Sought: uint32(m.count), Lacked: s.volumes[p.volume].counts[j] < m.count, Verdict: p.verdicts[j]}
			w.Live, others = live, append(others, w)
		}
	}
	return identity.NewView(s.board[i].of(i), others, uint64(max(p.word, p.servedIn)))
}

func (p *process) take(v identity.View) {
	for _, w := range v.Others {
		p.verdicts[w.Writer-1] = w.Verdict
	}
}

// next returns every state that one step leads to.
func (r Rules) next(s state) (all []state) {
	if !s.copied {
		n := s
		n.volumes[1], n.copied = s.volumes[0], true
		all = append(all, n)
	}
	for i, p := range s.processes {
		step := func(to stage, change func(*state, *process)) {
			n := s
			if n.processes[i].stage = to; change != nil {
				change(&n, &n.processes[i])
			}
			all = append(all, n)
		}
		lacksCommit := s.accepted&^s.volumes[p.volume].commits != 0 && !r.OverlookCommits
		switch p.stage {
		case unborn:
			born := func(volume, word uint8) {
				step(wrote, func(n *state, p *process) {
					if word > n.generation {
						n.generation, n.accepted = word, 0
					}
					p.volume, p.word, p.generation, n.volumes[volume].counts[i] = volume, word, n.generation, 1
				})
			}
			if born(0, 0); s.copied {
				if born(1, 0); i == 0 {
					born(1, 1)
				}
			}
		case wrote:
			step(asked, func(n *state, _ *process) { n.post(i, protocol.Asking) })
		case asked:
			v := s.view(i, false)
			if next := identity.FirstLook(v, true); v.Lacks() != 0 || lacksCommit || next == identity.Stop {
				step(stopped, nil)
			} else if next == identity.AskAgain {
				step(gaveWay, nil)
			} else {
				step(looked, func(_ *state, p *process) {
					p.take(v)
					p.joined, p.generation = next == identity.Join, max(p.generation, uint8(v.Generation()))
				})
			}
		case looked:
			step(posted, func(n *state, p *process) {
				p.servedIn = p.generation
				n.post(i, protocol.Serving)
			})
		case posted:
			for _, live := range []bool{false, true} {
				v := s.view(i, live)
				switch next := identity.SecondLook(v, p.joined); {
				case r.WorkAtOnce:
					step(working, nil)
				case v.Lacks() != 0, lacksCommit && !p.joined && !r.CommitsOnlyOnce:
					step(stopped, nil)
				case next == identity.AskAgain, v.Own.State != protocol.Serving: // to ask again is to be another process
					step(gaveWay, nil)
				case next == identity.TakeOver:
					step(looked, func(_ *state, p *process) { p.take(v) })
				default:
					step(working, nil)
				}
			}
		case working:
			if !r.called(s, i) {
				continue
			}
			step(working, func(n *state, p *process) {
				n.volumes[p.volume].commits |= 1 << i
				n.accepted |= 1 << i &^ s.volumes[p.volume].commits
			})
			if s.volumes[p.volume].counts[i] < maxCount {
				step(working, func(n *state, p *process) {
					n.volumes[p.volume].counts[i]++
					v := n.view(i, true)
					identity.Judge(v)
					p.take(v)
					n.post(i, protocol.Serving)
					n.accepted = 0 // to cover fewer only asks more of a newcomer
				})
			}
			if r.CoverUnraised {
				step(working, func(n *state, _ *process) { n.accepted = 0 })
			}
		}
	}
	return all
}

// called reports whether the acceptors would give a process work.
func (r Rules) called(s state, i int) bool {
	return s.processes[i].stage == working && (s.board[i].state == protocol.Serving || r.CallSuperseded)
}

// broken returns the promise that a step has broken, if any.
func (r Rules) broken(before, s state) string {
	var served [2]bool
	copyHasServed := false
	for i, p := range s.processes {
		served[p.volume] = served[p.volume] || r.called(s, i)
		copyHasServed = copyHasServed || p.volume == 1 && s.board[i].state >= protocol.Serving
	}
	for i, p := range s.processes {
		if p.stage == before.processes[i].stage {
			continue
		}
		if p.stage == stopped && p.volume == 0 && !copyHasServed {
			return "the only store that has been served is turned away"
		}
		for j, other := range s.processes {
			theirs, ours := s.volumes[other.volume], s.volumes[p.volume]
			if !r.called(s, i) || other.stage != working || other.generation < p.generation && p.word > 0 {
				continue
			}
			if theirs.commits&^ours.commits&(1<<j) != 0 && other.generation == s.generation {
				return "a store that lacks a commit is served"
			}
			if ours.counts[j] == 0 && s.board[j].generation >= uint8(s.view(i, false).Generation()) {
				return "a store that lacks a mark is served"
			}
		}
	}
	if served[0] && served[1] {
		return "both volumes are served at once"
	}
	return ""
}

// Check explores every state, and returns how many there are.
func (r Rules) Check() (states int, _ error) {
	seen, together, restored := map[state]bool{{}: true}, 0, false
	for queue := []state{{}}; len(queue) > 0; queue = queue[1:] {
		s, called := queue[0], 0
		for i := range processes {
			if r.called(s, i) {
				called++
			}
		}
		together, restored = max(together, called), restored || r.called(s, 0) && s.processes[0].word > 0 && s.volumes[0].commits&^s.volumes[1].commits != 0
		for _, n := range r.next(s) {
			if broken := r.broken(s, n); broken != "" {
				return len(seen), fmt.Errorf("%s, in %+v", broken, n)
			}
			if !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
	}
	if together < processes || !restored {
		return len(seen), errors.New("replicas never serve together, or an operator's word never lets a backup in")
	}
	return len(seen), nil
}
