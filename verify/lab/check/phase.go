package check

import (
	"math/bits"
	"slices"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// A phase lasts from one fault's start or end until the next.
type phase struct {
	Span
	stopped    map[string]bool // by process
	majorities []acceptorSet   // those whose members run, can sync, and can talk to each other
	// reaches has, for each process, the acceptors that it can talk to. After those it has for each
	// process the ones that can also answer it within SettleLimit; see [Conditions.awaitingAnswer].
	reaches []acceptorSet
}

// serves reports whether a process can talk to a majority. To answer it in time takes one member.
func (ph *phase) serves(majority acceptorSet, process int) bool {
	return majority&^ph.reaches[process%(len(ph.reaches)/2)] == 0 && majority&ph.reaches[process] != 0
}

// An effect is what a kind of fault does to its targets, as far as P4's condition cares.
type effect struct{ stops, kills, losesDisk, cannotSync bool }

var effects = map[string]effect{
	"pause":      {stops: true},
	"kill":       {stops: true, kills: true},
	"power-loss": {stops: true, kills: true},
	"wipe":       {stops: true, kills: true, losesDisk: true},
	"rollback":   {stops: true, kills: true, losesDisk: true},
	"corrupt":    {stops: true, kills: true, losesDisk: true},
	"full-disk":  {cannotSync: true},
	"cut":        {}, // see severs

	"kill-database": {stops: true}, // its targets are the processes that use the database

	// These excuse nothing.
	"slow-disk": {}, "slow": {}, "clock": {}, "network": {}, "load": {}, "shift": {}, "add-group": {}, "remove-group": {}, "add-shard": {},
}

func (c *Conditions) phase(acceptors []int, span Span) phase {
	var cuts []history.Fault
	stopped, cannotSync := map[string]bool{}, map[string]bool{}
	for _, f := range c.run.Faults {
		if f.Start > span.Start || f.Until() <= span.Start {
			continue
		}
		if f.Do == "cut" {
			cuts = append(cuts, f)
		}
		for _, name := range f.Targets {
			stopped[name] = stopped[name] || effects[f.Do].stops
			cannotSync[name] = cannotSync[name] || effects[f.Do].cannotSync
		}
	}

	ph := phase{Span: span, stopped: stopped, reaches: make([]acceptorSet, len(c.run.Processes))}
	for i, p := range c.run.Processes {
		for a, process := range acceptors {
			acceptor := c.run.Processes[process].Name
			cut := slices.ContainsFunc(cuts, func(f history.Fault) bool {
				return severs(f, p.Name, acceptor) || severs(f, acceptor, p.Name)
			})
			if !cut && !stopped[p.Name] && !stopped[acceptor] && !cannotSync[acceptor] {
				ph.reaches[i] |= 1 << a
			}
		}
	}
	ph.reaches = append(ph.reaches, ph.reaches...)
	for _, l := range c.run.SlowLinks {
		a := slices.Index(acceptors, c.process(l.Acceptor))
		if a >= 0 && l.RoundTrip > SettleLimit && l.Start <= span.Start && span.Start < l.End {
			ph.reaches[len(c.run.Processes)+c.process(l.Client)] &^= 1 << a
		}
	}
	for set := acceptorSet(1); set < 1<<len(acceptors); set++ {
		connected := bits.OnesCount16(uint16(set)) == len(acceptors)/2+1
		for a, process := range acceptors {
			connected = connected && (set&(1<<a) == 0 || set&^ph.reaches[process] == 0)
		}
		if connected {
			ph.majorities = append(ph.majorities, set)
		}
	}
	return ph
}

// severs reports whether a cut drops what a sends to b. Talking takes both directions, so a
// one-way cut is as good as any.
func severs(cut history.Fault, a, b string) bool {
	if a == b || !slices.Contains(cut.Targets, a) {
		return false
	}
	if len(cut.From) == 0 {
		return !slices.Contains(cut.Targets, b)
	}
	return slices.Contains(cut.From, b)
}
