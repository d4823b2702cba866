package check

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// maxAcceptors keeps the list of all majorities short.
const maxAcceptors = 15

// A Span is the time from Start until just before End.
type Span struct{ Start, End history.Time }

// An acceptorSet has a bit for each acceptor.
type acceptorSet uint16

// Conditions says, from a run's faults alone, who could talk to whom and when. It is read-only.
type Conditions struct {
	run     *history.Run
	index   map[string]int // into run.Processes
	hosts   [][]int        // by service, its replicas
	numbers []int          // 0, 1, 2 and so on, to be sliced
	groups  []group
	deaths  [][]history.Time // by process
	faulty  [][]Span         // by process
}

// A group is the acceptors that decide a transaction. P4's majority is a majority of them.
type group struct {
	acceptors []int // by bit, its process
	phases    []phase
	losses    []diskLoss
}

type diskLoss struct {
	at       history.Time
	acceptor acceptorSet
}

// NewConditions fails on a run that it cannot interpret, since a guess could excuse a violation.
func NewConditions(run *history.Run) (*Conditions, error) {
	n := len(run.Processes)
	c := &Conditions{run: run, index: make(map[string]int, n), deaths: make([][]history.Time, n), faulty: make([][]Span, n)}
	for i := range 2 * n {
		c.numbers = append(c.numbers, i)
	}
	for i, p := range run.Processes {
		c.index[p.Name] = i
		if p.Role == history.RoleAcceptor && !p.Spare {
			if p.Group < 0 || p.Group > len(c.groups) {
				return nil, fmt.Errorf("%s is in group %d, and groups must be listed in order", p.Name, p.Group)
			} else if p.Group == len(c.groups) {
				c.groups = append(c.groups, group{})
			}
			c.groups[p.Group].acceptors = append(c.groups[p.Group].acceptors, i)
		}
		for _, s := range p.Services {
			for len(c.hosts) <= int(s) {
				c.hosts = append(c.hosts, nil)
			}
			c.hosts[s] = append(c.hosts[s], i)
		}
	}
	if len(c.groups) == 0 || slices.ContainsFunc(c.groups, func(g group) bool { return len(g.acceptors) > maxAcceptors }) {
		return nil, fmt.Errorf("the checker needs 1 to %d acceptors in each group", maxAcceptors)
	}
	if run.Start >= run.End || run.End > run.Drained {
		return nil, fmt.Errorf("the run's start, end and drain (%d, %d, %d) are out of order", run.Start, run.End, run.Drained)
	}

	edges := []history.Time{0, history.Never}
	for _, f := range run.Faults {
		if err := c.addFault(f); err != nil {
			return nil, err
		}
		edges = append(edges, f.Start, f.Until())
	}
	for _, l := range run.SlowLinks {
		if !c.is(l.Client, history.RoleClient) || !c.is(l.Acceptor, history.RoleAcceptor) {
			return nil, fmt.Errorf("the slow link from %q to %q is not one between a client and an acceptor", l.Client, l.Acceptor)
		}
		edges = append(edges, l.Start, l.End)
	}
	for i, g := range run.Groups {
		if g.Retired != 0 && (g.Successor <= i || g.Successor >= len(c.groups)) {
			return nil, fmt.Errorf("group %d retired, and its successor, %d, is not a younger group", i, g.Successor)
		}
		edges = append(edges, g.Retired)
	}
	for _, s := range run.Seatings {
		if s.Process == "" {
			continue
		}
		if !c.is(s.Process, history.RoleAcceptor) || s.Group >= len(c.groups) || s.Member >= len(c.groups[s.Group].acceptors) {
			return nil, fmt.Errorf("%q cannot have taken seat %d of group %d", s.Process, s.Member, s.Group)
		}
		// The spare lacks what the seat's earlier disk held.
		c.groups[s.Group].losses, edges = append(c.groups[s.Group].losses, diskLoss{s.At, 1 << s.Member}), append(edges, s.At)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for g := range c.groups {
		for i := range edges[1:] {
			c.groups[g].phases = append(c.groups[g].phases, c.phase(c.seated(g, edges[i]), Span{edges[i], edges[i+1]}))
		}
	}
	return c, nil
}

// seated returns the process in each of a group's seats at a time.
func (c *Conditions) seated(group int, at history.Time) []int {
	processes := slices.Clone(c.groups[group].acceptors)
	for _, s := range c.run.Seatings { // those of one seat are in order
		if s.Group == group && s.Process != "" && s.At <= at && s.Member < len(processes) {
			processes[s.Member] = c.process(s.Process)
		}
	}
	return processes
}

func (c *Conditions) addFault(f history.Fault) error {
	effect, known := effects[f.Do]
	if !known {
		return fmt.Errorf("the checker does not know the fault %q", f.Do)
	}
	for _, name := range slices.Concat(f.Targets, f.From) {
		if c.process(name) == unlisted {
			return fmt.Errorf("a %s names %q, which is not a process of the run", f.Do, name)
		}
	}
	// Cutting one acceptor off from everyone is no fault of the services on the far side. They
	// are victims only where they alone are that side.
	victims := f.Targets
	if !slices.ContainsFunc(f.From, func(name string) bool { return c.run.Processes[c.process(name)].Role != history.RoleService }) {
		victims = slices.Concat(f.Targets, f.From)
	}
	for _, name := range victims {
		p := c.process(name)
		c.faulty[p] = append(c.faulty[p], Span{f.Start, f.Until()})
		if effect.kills {
			c.deaths[p] = append(c.deaths[p], f.Start)
		}
		g := &c.groups[c.run.Processes[p].Group]
		if a := slices.Index(c.seated(c.run.Processes[p].Group, f.Until()), p); effect.losesDisk && a >= 0 {
			// The event is "kill, and restart with" another disk, so the loss comes with the restart.
			g.losses = append(g.losses, diskLoss{f.Until(), 1 << a})
		}
	}
	return nil
}

// unlisted stands for a process that the run does not list. No fault can touch it.
const unlisted = -1

func (c *Conditions) process(name string) int {
	if i, ok := c.index[name]; ok {
		return i
	}
	return unlisted
}

func (c *Conditions) is(name string, role history.Role) bool {
	p := c.process(name)
	return p != unlisted && c.run.Processes[p].Role == role
}

// A talker is a client or a service: the processes of which any one can speak for it. One that the
// run does not list has none, and can always talk.
type talker []int

func (c *Conditions) replicas(s history.Service) talker {
	if int(s) < len(c.hosts) {
		return c.hosts[s]
	}
	return nil
}

// alone is the talker that is just the process that made a recording.
func (c *Conditions) alone(r *history.Recording) talker {
	if p := c.process(r.Process); p != unlisted {
		return c.numbers[p : p+1]
	}
	return nil
}

// awaitingAnswer is [Conditions.alone] for timing a client's answer, and nothing else. It cannot use
// a majority if the lab has delayed its round trip to every member by more than SettleLimit.
func (c *Conditions) awaitingAnswer(r *history.Recording) talker {
	if p := c.process(r.Process); p != unlisted {
		return c.numbers[len(c.run.Processes)+p:][:1]
	}
	return nil
}

// UnderFault reports whether any fault was aimed at a replica of the service at any time in the span.
func (c *Conditions) UnderFault(s history.Service, span Span) bool {
	return slices.ContainsFunc(c.replicas(s), func(p int) bool {
		return slices.ContainsFunc(c.faulty[p], func(f Span) bool { return f.Start <= span.End && span.Start < f.End })
	})
}

// EndOf returns when the life that made a recording ended, or when the run did.
func (c *Conditions) EndOf(r *history.Recording) history.Time {
	end := min(r.Until, c.run.Drained)
	if p := c.process(r.Process); p != unlisted {
		for _, death := range c.deaths[p] {
			if death > r.Start {
				end = min(end, death)
			}
		}
	}
	return end
}

// longest returns the longest unbroken time within the span for which P4's condition held, for
// these talkers and a transaction that began then.
func (c *Conditions) longest(tx keelwright.ID, span Span, began history.Time, talkers []talker) time.Duration {
	longest, _ := c.stretches(tx, span, began, talkers, 0)
	return longest
}

// longestRun returns the longest unbroken time within the span for which the process that made a recording was not stopped.
func (c *Conditions) longestRun(r *history.Recording, span Span) (longest time.Duration) {
	var last time.Duration
	for _, ph := range c.groups[0].phases {
		if last += max(0, min(ph.End, span.End).Sub(max(ph.Start, span.Start))); ph.stopped[r.Process] {
			last = 0
		}
		longest = max(longest, last)
	}
	return longest
}

// heldBefore returns for how long the condition had held at the end of the span, for a
// transaction that began at its start.
func (c *Conditions) heldBefore(tx keelwright.ID, span Span, talkers []talker) time.Duration {
	_, last := c.stretches(tx, span, span.Start, talkers, 0)
	return last
}

// stretches takes how long the condition had already held at the start of the span.
func (c *Conditions) stretches(tx keelwright.ID, span Span, began history.Time, talkers []talker, before time.Duration) (longest, last time.Duration) {
	last = before
	phases := c.groups[0].phases // every group's have the same spans
	first := sort.Search(len(phases), func(i int) bool { return phases[i].End > span.Start })
	for i := first; i < len(phases) && phases[i].Start < span.End; i++ {
		g := c.answering(tx, phases[i].Start)
		if ph := &g.phases[i]; g.holds(ph, began.Add(-c.run.Skew), talkers) {
			last += min(ph.End, span.End).Sub(max(ph.Start, span.Start))
			longest = max(longest, last)
		} else {
			last = 0
		}
	}
	return longest, last
}

// answering returns the group that the first 12 bits of an id name, or its successor once it has retired.
func (c *Conditions) answering(tx keelwright.ID, at history.Time) *group {
	g := int(tx.Epoch().Series >> 52)
	if g >= len(c.groups) {
		g = 0 // a baseline's ids name no group
	}
	for g < len(c.run.Groups) && c.run.Groups[g].Retired != 0 && c.run.Groups[g].Retired <= at {
		g = c.run.Groups[g].Successor
	}
	return &c.groups[g]
}

// holds is P4's condition: there is one majority that all the talkers can talk to, and none of
// whose members has lost its disk's contents since the transaction began.
func (g *group) holds(ph *phase, began history.Time, talkers []talker) bool {
	usable := ^acceptorSet(0)
	for _, loss := range g.losses {
		if began <= loss.at && loss.at <= ph.Start {
			usable &^= loss.acceptor
		}
	}
	return slices.ContainsFunc(ph.majorities, func(m acceptorSet) bool {
		for _, t := range talkers {
			if len(t) > 0 && !slices.ContainsFunc(t, func(p int) bool { return ph.serves(m, p) }) {
				return false
			}
		}
		return m&^usable == 0
	})
}
