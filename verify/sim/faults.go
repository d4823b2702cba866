package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// A fault is a condition that lasts a while. Faults overlap freely.
type fault struct {
	name      string
	processes []*process
	kill      bool
	pause     bool
	failDisk  bool
	syncTime  time.Duration

	links      [][2]*process // from, to
	conditions netfault.Conditions

	then func() // happens once the processes are dead
}

var faultKinds = []func(w *world) fault{
	func(w *world) fault { return fault{name: "kill", processes: w.somebody(), kill: true} },
	func(w *world) fault { return fault{name: "pause", processes: w.somebody(), pause: true} },
	func(w *world) fault { return w.powerLoss(w.somebody()) },
	func(w *world) fault { return w.powerLoss(w.subset(pick(w.dice, 0.5, 1))) },
	func(w *world) fault {
		return fault{name: "slow disk", processes: w.somebody(), syncTime: w.between(20*ms, time.Minute)}
	},
	func(w *world) fault {
		return fault{name: "failing disk", processes: []*process{pick(w.dice, w.acceptors...).process}, failDisk: true}
	},
	func(w *world) fault { return w.cut("isolate", w.somebody(), w.processes) },
	func(w *world) fault {
		side := w.subset(0.5)
		return w.cut("partition", side, slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return slices.Contains(side, p) }))
	},
	func(w *world) fault { return w.cut("partial cut", w.subset(0.3), w.subset(0.4)) },
	func(w *world) fault { return w.degrade(w.subset(0.5)) },
	(*world).badDisk,
	(*world).handOver,
	(*world).blackout,
	(*world).splitBrain,
	(*world).lateFailover,
	(*world).shutDown,
	(*world).crashLoop,
	(*world).interruptClosing,
}

// somebody is one process, and most often an acceptor.
func (w *world) somebody() []*process {
	return []*process{pick(w.dice, pick(w.dice, w.acceptors...).process, pick(w.dice, w.processes...))}
}

func (w *world) subset(share float64) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(*process) bool { return !w.chance(share) })
}

func (w *world) powerLoss(processes []*process) fault {
	return fault{name: "power loss", processes: processes, kill: true, then: func() {
		for _, p := range processes {
			if !p.spared {
				p.program.losePower()
			}
		}
	}}
}

// shutDown stops a process in good order: it says goodbye, and a participant first stops taking work.
func (w *world) shutDown() fault {
	p := w.somebody()[0]
	if p.spared {
		return fault{name: "nothing"}
	}
	if leaver, ok := p.program.(*participant); ok && p.up() {
		p.do(leaver.machine.Leave)
	}
	life := p.life
	w.after(w.between(ms, 200*ms), func() {
		if p.life == life && p.up() {
			p.sayGoodbye()
			p.end()
			w.inflict(fault{name: "shut down", processes: []*process{p}, kill: true}, w.between(ms, w.longest))
		}
	})
	return fault{name: "warning"}
}

// crashLoop kills a process a few times, each while it is still connecting.
func (w *world) crashLoop() fault {
	f, at := fault{name: "kill", processes: w.somebody(), kill: true}, time.Duration(0)
	for range 1 + w.rand.IntN(3) {
		w.after(at, func() { w.inflict(f, ms) })
		at += ms + w.between(2*w.link.Delay, 10*(w.link.Delay+w.link.Jitter))
	}
	w.after(at, func() { w.inflict(f, ms) })
	return fault{name: "crash loop"}
}

// lateFailover lets a transaction wait out most of its vote deadline for a service that hangs. Its
// client then submits it afresh, and its coordinator dies. The deadline must not begin again.
func (w *world) lateFailover() fault {
	c := pick(w.dice, w.clients...)
	c.do(func() {
		opener := func(e protocol.Epoch) *process { return w.groups[e.Series.Group()].members[e.Series.Opener()].process }
		epochs := slices.DeleteFunc(slices.Clone(c.epochs), func(e protocol.Epoch) bool { return opener(e).spared })
		if len(epochs) == 0 {
			return
		}
		t := w.mint(pick(w.dice, epochs...), shuffled(w.dice, w.services)[:min(2, len(w.services))])
		t.stuck, w.closing(t.ID.Epoch).exists = t.Ops[0].Service, true
		late := w.between(w.voteDeadline*2/3, w.voteDeadline)
		c.insist(t, c.submit(t), late)
		w.after(late+w.between(ms, 100*ms), func() {
			w.inflict(fault{name: "kill", processes: []*process{opener(t.ID.Epoch)}, kill: true}, settleTime)
		})
	})
	return fault{name: "late failover"}
}

// cut severs two sets of processes, in one direction or both.
func (w *world) cut(name string, these, those []*process) fault {
	f := fault{name: name, conditions: netfault.Conditions{Cut: true}}
	out, back := true, true
	if w.chance(0.3) {
		out = w.chance(0.5)
		back = !out
	}
	for _, a := range these {
		for _, b := range those {
			if out {
				f.links = append(f.links, [2]*process{a, b})
			}
			if back {
				f.links = append(f.links, [2]*process{b, a})
			}
		}
	}
	return f
}

func (w *world) degrade(processes []*process) fault {
	f := w.cut("bad network", processes, w.processes)
	f.conditions = netfault.Conditions{
		Loss: pick(w.dice, 0, 0.2, 0.6), LossBurst: pick(w.dice, 1.0, 10), Duplicate: pick(w.dice, 0, 0.3), Reorder: 0.2,
		Delay: w.link.Delay, Jitter: w.between(ms, 500*ms),
	}
	return f
}

// makeTrouble draws faults for as long as a round's chaos lasts. Many follow a burst of transactions
// closely, since a quiet moment has little to break.
func (w *world) makeTrouble(round int, wait time.Duration) {
	w.after(wait, func() {
		if !w.chaos || w.round != round {
			return
		}
		w.makeTrouble(round, w.around(w.faultGap))
		w.burst(w.rand.IntN(4))
		w.after(w.around(3*w.link.Delay+w.syncTime+ms), func() {
			if w.chaos && w.restores && w.chance(0.4) {
				w.inflict(w.restoreFault(), w.between(ms, time.Second))
			} else if w.chaos {
				w.inflict(faultKinds[pick(w.dice, w.kinds...)](w), pick(w.dice, w.between(ms, w.longest), w.between(w.longest/4, w.longest)))
			}
		})
	})
}

// flap inflicts a fault over and over, for as long as a round's chaos lasts.
func (w *world) flap(round int, f fault, on, off time.Duration) {
	if w.chaos && w.round == round {
		w.inflict(f, on)
		w.after(on+off, func() { w.flap(round, f, on, off) })
	}
}

// inflict returns a function that ends the fault early.
func (w *world) inflict(f fault, lasts time.Duration) (end func()) {
	if w.trace != nil {
		var names []string
		for _, p := range f.processes {
			names = append(names, p.name)
		}
		for _, l := range f.links {
			names = append(names, l[0].name+">"+l[1].name)
		}
		w.logf("FAULT %s for %v: %v", f.name, lasts, names)
	}
	for _, p := range f.processes {
		if f.kill {
			p.downUntil = max(p.downUntil, w.now+lasts)
		}
	}
	w.faults = append(w.faults, &f)
	w.enforce()
	if f.then != nil {
		f.then()
	}
	end = func() {
		w.logf("FAULT %s ends", f.name)
		w.faults = slices.DeleteFunc(w.faults, func(x *fault) bool { return x == &f })
		w.enforce()
	}
	w.after(lasts, end)
	return end
}

// enforce brings every link and process into line with the faults in force. It leaves alone the
// processes that are spared, and the links between them.
func (w *world) enforce() {
	for _, links := range w.links {
		for _, l := range links {
			l.Conditions = w.link
		}
	}
	for _, f := range w.faults {
		for _, ends := range f.links {
			if l := w.links[ends[0].index][ends[1].index]; !l.Cut && !(ends[0].spared && ends[1].spared) {
				l.Conditions = f.conditions
			}
		}
	}
	for _, p := range w.processes {
		wasKilled, pause := p.killed, false
		p.killed, p.diskFails, p.syncTime = p.switchedOff, false, w.syncTime
		for _, f := range w.faults {
			if !p.spared && slices.Contains(f.processes, p) {
				p.killed, pause, p.diskFails = p.killed || f.kill, pause || f.pause, p.diskFails || f.failDisk
				p.syncTime = max(p.syncTime, f.syncTime)
			}
		}
		if p.killed {
			p.end()
		} else if !p.up() && (wasKilled || p.life == 0 || p.spared) {
			p.program.start()
		}
		if p.paused && !pause {
			p.resume()
		}
		p.paused = pause
	}
	w.noteWhoCanTalk()
}
