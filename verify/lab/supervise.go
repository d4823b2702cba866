package lab

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// diskGrace is how long after a disk has room again a participant may still be stopping for it.
const diskGrace = 2 * time.Second

// signalled reports whether an action is the lab's to carry out. Children apply the rest.
func signalled(a scenario.Action) bool { return a.Kills() || a == scenario.Pause }

// supervise gives a process its kills, pauses and restarts, until the window is over. Each has a
// goroutine of its own, so that work on one's disk does not make another's fault late.
func (p *process) supervise(ctx context.Context) error {
	r := p.run
	times := []time.Duration{r.scenario.Duration.Duration}
	if p.added() != scenario.Founded {
		times = append(times, p.added())
	} else if _, err := fmt.Fprintln(p.life.Load().stdin, r.at(0)); err != nil {
		select {
		case <-p.life.Load().exited: // by when watch has failed the run, with the child's last words
		case <-time.After(stopLimit):
		}
		return fmt.Errorf("beginning %s: %w", p.Name, err)
	}
	for _, f := range r.plan.Faults {
		if f.Hits(p.index) && (signalled(f.Event.Do) || f.Event.Do == scenario.FullDisk) {
			times = append(times, f.Start, f.End)
		}
	}
	slices.Sort(times)
	at := -scenario.WarmUp
	for _, next := range slices.Compact(times) {
		if err := p.wait(ctx, at, next); err != nil {
			return err
		}
		at = next
		if err := p.step(at); err != nil {
			return fmt.Errorf("%s at %v: %w", p.Name, at, err)
		}
	}
	if p.mayStopForDisk() {
		return p.wait(ctx, at, at+diskGrace)
	}
	return nil
}

// wait passes the time between two steps, and deals with a participant that stops for its disk.
func (p *process) wait(ctx context.Context, last, next time.Duration) error {
	due := time.After(next - p.run.now())
	for {
		var exited chan struct{}
		if l := p.life.Load(); l != nil {
			exited = l.exited
		}
		select {
		case <-due:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.retirement():
			if err := p.switchOff(); err != nil {
				return err
			}
		case <-exited:
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			p.kill()
			p.outage = p.run.recordOutage(p)
			if err := p.reconcile(last); err != nil {
				return err
			}
		}
	}
}

// mayStopForDisk reports whether the process has just had a full disk, and is a participant. An
// error from its store is final, so it exits, and the lab restarts it as a supervisor would.
func (p *process) mayStopForDisk() bool {
	now := p.run.now()
	return p.Kind == scenario.Service && p.run.origin.Load() != 0 && slices.ContainsFunc(p.run.plan.Faults, func(f scenario.Fault) bool {
		return f.Event.Do == scenario.FullDisk && f.Hits(p.index) && now >= f.Start && (f.Permanent || now < f.End+diskGrace)
	})
}

// step carries out the faults that begin or end at a time.
func (p *process) step(at time.Duration) error {
	r := p.run
	var ending []int
	for i := range r.plan.Faults {
		f := &r.plan.Faults[i]
		if !signalled(f.Event.Do) || !f.Hits(p.index) {
			continue
		}
		if f.Start == at {
			r.faultBegins(i)
			if err := p.strike(i); err != nil {
				return fmt.Errorf("%s: %w", f.Event.Do, err)
			}
		}
		if f.End == at && !f.Permanent {
			ending = append(ending, i)
		}
	}
	err := p.reconcile(at)
	for _, i := range ending {
		r.faultEnded(i)
	}
	return err
}

// strike does what happens once, at the start of a fault. A process that is already down still
// has the harm done to its disk.
func (p *process) strike(fault int) error {
	f := &p.run.plan.Faults[fault]
	if p.absent(f.Start) {
		return nil
	}
	if f.Event.Do.Kills() {
		p.kill()
	}
	if f.Event.Do.LosesDisk() {
		p.lostDisk = true
		p.diskLosses++
	}
	return p.harmDisk(fault)
}

// reconcile has the process down while any fault that kills it is in force, and otherwise paused
// while any pause is.
func (p *process) reconcile(at time.Duration) error {
	down, paused := p.absent(at), false
	for _, f := range p.run.plan.Faults {
		if f.InForce(at) && f.Hits(p.index) {
			down = down || f.Event.Do.Kills() || f.Event.Do == scenario.FullDisk && p.Kind == scenario.Service
			paused = paused || f.Event.Do == scenario.Pause
		}
	}
	if p.life.Load() == nil {
		if down {
			return nil
		}
		if err := p.start(); err != nil {
			return err
		}
		if p.outage != nil {
			p.outage()
			p.outage = nil
		}
	}
	if paused != p.paused {
		signal := syscall.SIGCONT
		if paused {
			signal = syscall.SIGSTOP
		}
		p.life.Load().Signal(signal)
		p.paused = paused
	}
	return nil
}
