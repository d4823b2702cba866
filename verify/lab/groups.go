package lab

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// changeLimit is how long after the drain a change may still take. A retirement needs the 20 s
// in which ids can be submitted, and a little more.
const changeLimit = 40 * time.Second

// changes are the additions and removals of groups that are under way.
type changes struct {
	sync.WaitGroup
	cancel  context.CancelFunc
	retired []chan struct{} // by group; closed once it is safe to switch off
}

func (r *run) planChanges() {
	r.record.Groups = make([]history.Group, len(r.plan.Groups))
	for range r.plan.Groups {
		r.changes.retired = append(r.changes.retired, make(chan struct{}))
	}
}

// foundGroups lets in the further groups that the run begins with.
func (r *run) foundGroups(ctx context.Context) error {
	for g := 1; g < r.scenario.Cluster.Groups; g++ {
		var last string
		ctx, cancel := context.WithTimeout(ctx, startLimit)
		err := r.system.(system.Grower).AddGroup(ctx, r.nodes, g, func(news string) { last = news })
		if cancel(); err != nil {
			return fmt.Errorf("group %d was not in service after %v: %s", g, startLimit, last)
		}
	}
	return nil
}

// beginChanges plays the operator. Each change begins on time, whether or not the last has ended.
func (r *run) beginChanges(ctx context.Context) {
	ctx, r.changes.cancel = context.WithCancel(ctx)
	change := func(at time.Duration, what string, carryOut func(system.Grower, func(string)) error) {
		r.changes.Go(func() {
			if !r.sleepUntil(ctx, at) {
				return
			}
			err := carryOut(r.system.(system.Grower), func(news string) { r.say("%7.1fs  %s", r.now().Seconds(), news) })
			if err != nil && ctx.Err() != nil {
				err = fmt.Errorf("not complete %v after the drain", changeLimit)
			}
			if err != nil {
				r.fail(fmt.Errorf("%s: %w", what, err))
			}
		})
	}
	for g, planned := range r.plan.Groups {
		if planned.Added != scenario.Founded {
			change(planned.Added, fmt.Sprint("adding group ", g), func(s system.Grower, say func(string)) error {
				err := s.AddGroup(ctx, r.nodes, g, say)
				if err == nil {
					r.recordGroup(g, func(record *history.Group) { record.Added = history.Now() })
				}
				return err
			})
		}
		if planned.Removed != scenario.Forever {
			change(planned.Removed, fmt.Sprint("removing group ", g), func(s system.Grower, say func(string)) error {
				successor, err := s.RemoveGroup(ctx, r.nodes, g, say)
				if err == nil {
					r.recordGroup(g, func(record *history.Group) { record.Retired, record.Successor = history.Now(), successor })
					close(r.changes.retired[g])
				}
				return err
			})
		}
	}
}

func (r *run) recordGroup(g int, change func(*history.Group)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record.Groups[g])
}

// finishChanges waits for the changes that outlast the load, so that the last lookups have to
// be answered by the successors. One that does not end in time fails the run.
func (r *run) finishChanges(context.Context) error {
	defer time.AfterFunc(changeLimit, r.changes.cancel).Stop()
	r.changes.Wait()
	for _, p := range r.processes {
		select {
		case <-p.retirement():
			if err := p.switchOff(); err != nil {
				return err
			}
		default:
		}
	}
	return nil
}

// added is when the process first runs.
func (p *process) added() time.Duration {
	if p.Kind != scenario.Acceptor {
		return scenario.Founded
	}
	return p.run.plan.Groups[p.Group].Added
}

// absent reports whether the process's machine has yet to be added, or has been switched off.
func (p *process) absent(at time.Duration) bool { return p.switchedOff || at < p.added() }

// retirement is closed when the process is to be switched off, and is nil if that cannot happen.
func (p *process) retirement() <-chan struct{} {
	if p.Kind != scenario.Acceptor || p.switchedOff {
		return nil
	}
	return p.run.changes.retired[p.Group]
}

func (p *process) switchOff() error {
	p.switchedOff = true
	p.kill()
	p.tampering.Lock()
	defer p.tampering.Unlock()
	return p.disk.Wipe()
}
