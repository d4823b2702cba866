package lab

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// clockTick is the unit of a process's times in /proc.
const clockTick = 10 * time.Millisecond

// meterUse asks the kernel what the machine did with the window, and each process that had one life throughout.
func (r *run) meterUse(ctx context.Context) (uses []history.Use, machine history.MachineUse) {
	r.sleepUntil(ctx, 0)
	cores := coreTimes()
	lives, before := make([]*life, len(r.processes)), make([]history.Use, len(r.processes))
	for i, p := range r.processes {
		if lives[i] = p.life.Load(); lives[i] != nil {
			before[i] = p.used(lives[i])
		}
	}
	r.sleepUntil(ctx, r.scenario.Duration.Duration)
	machine = shares(cores, coreTimes())
	for i, p := range r.processes {
		if l := lives[i]; l != nil && l == p.life.Load() {
			u, b := p.used(l), before[i]
			u.User, u.Kernel, u.Queued, u.Syncs = u.User-b.User, u.Kernel-b.Kernel, u.Queued-b.Queued, u.Syncs-b.Syncs
			uses = append(uses, u)
		}
	}
	return uses, machine
}

// used ignores errors, since a process or a thread may end at any time.
func (p *process) used(l *life) history.Use {
	u := history.Use{Process: p.Name, Role: history.Role(p.Kind), Syncs: p.disk.Syncs()}
	if proc, err := procfs.NewProc(l.PID()); err == nil {
		stat, _ := proc.Stat()
		u.User, u.Kernel = time.Duration(stat.UTime)*clockTick, time.Duration(stat.STime)*clockTick
	}
	threads, _ := procfs.AllThreads(l.PID())
	for _, thread := range threads {
		scheduled, _ := thread.Schedstat()
		u.Queued += time.Duration(scheduled.WaitingNanoseconds)
	}
	return u
}

// coreTimes is zero on a system without /proc.
func coreTimes() procfs.CPUStat {
	var stat procfs.Stat
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = fs.Stat()
	}
	return stat.CPUTotal
}

func shares(from, to procfs.CPUStat) history.MachineUse {
	sum := func(s procfs.CPUStat) float64 {
		return s.User + s.Nice + s.System + s.Idle + s.Iowait + s.IRQ + s.SoftIRQ + s.Steal
	}
	all := max(sum(to)-sum(from), clockTick.Seconds())
	return history.MachineUse{
		Idle: (to.Idle - from.Idle) / all, OnDisk: (to.Iowait - from.Iowait) / all, Stolen: (to.Steal - from.Steal) / all,
	}
}
