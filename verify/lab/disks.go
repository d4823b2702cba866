package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/diskfault"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// makeDisks makes the directory that holds every process's disk.
func (r *run) makeDisks() (string, error) {
	if !r.scenario.Cluster.Modelled() {
		return os.MkdirTemp(r.Out, "disks-")
	}
	dir, err := os.MkdirTemp(memory, "keelwright-lab-disks-")
	if err != nil {
		return "", fmt.Errorf(`disk = "own" keeps the processes' files in memory, under %s: %w`, memory, err)
	}
	if r.Keep {
		r.say("the disks will be left in %s, where they take up memory", dir)
	}
	return dir, nil
}

// A snapshot is a process's disk as a rollback will want it.
type snapshot struct {
	fault int
	at    time.Duration
	path  string
	taken chan struct{} // closed after the attempt; a failure ends the run
}

// planSnapshots lists the snapshots of a process, earliest first. An age that reaches back before
// the warm-up gets the disk as it was when the load began.
func (p *process) planSnapshots() (all []snapshot) {
	for i, f := range p.run.plan.Faults {
		if f.Event.Do == scenario.Rollback && f.Hits(p.index) {
			at := max(f.Start-f.Event.Age.Duration, -scenario.WarmUp)
			all = append(all, snapshot{i, at, fmt.Sprintf("%s.snapshot-%d", p.Dir, i), make(chan struct{})})
		}
	}
	slices.SortStableFunc(all, func(a, b snapshot) int { return cmp.Compare(a.at, b.at) })
	return all
}

// takeSnapshots runs beside supervise, since a copy can take long enough to make a fault late.
func (p *process) takeSnapshots(ctx context.Context) {
	for _, s := range p.snapshots {
		if p.run.sleepUntil(ctx, s.at) {
			p.tampering.Lock()
			if err := p.disk.Snapshot(s.path); err != nil {
				p.run.fail(fmt.Errorf("copying the disk of %s: %w", p.Name, err))
			}
			p.tampering.Unlock()
		}
		close(s.taken)
	}
}

// harmDisk does to the disk of a dead process whatever a fault calls for.
func (p *process) harmDisk(fault int) error {
	f := &p.run.plan.Faults[fault]
	seed := f.Seed + uint64(p.index)
	var harm func() error
	switch f.Event.Do {
	case scenario.PowerLoss:
		harm = func() error { return p.disk.PowerLoss(seed) }
	case scenario.Wipe:
		harm = p.disk.Wipe
	case scenario.Rollback:
		s := p.snapshots[slices.IndexFunc(p.snapshots, func(s snapshot) bool { return s.fault == fault })]
		<-s.taken
		harm = func() error { return p.disk.Restore(s.path) }
	case scenario.Corrupt:
		harm = func() error {
			harmed, err := diskfault.Corrupt(p.Dir, seed)
			fmt.Fprintln(p.log, "the lab flipped bytes in", harmed)
			return err
		}
	default:
		return nil
	}
	p.tampering.Lock()
	defer p.tampering.Unlock()
	return harm()
}
