package lab

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

const diaryFile = "diary.json"

// commonOrigin is when the measured window starts in a merged history, where no time is negative.
const commonOrigin = history.Time(24 * time.Hour)

// A diary is what one life of a host knows of itself. It is rewritten ten times a second, so the
// last one dates a death that gave no warning. Its times are on the machine's own clock.
type diary struct {
	Spread    string        // its ID
	Start     int64         // of the run, in Unix seconds
	Share     string        // the same for all lives of a host
	Shift     time.Duration // from the machine's clock to the merged history's
	Processes []string
	LostDisks []string // of the processes, those that began with none after the run had begun
	Crashed   []string // those that ended with an error of their own

	Began, Alive history.Time // when it started its processes, if it did, and last saw them run

	Counters    history.Counters
	Samples     []history.Sample
	Machine     history.Machine
	AcceptorCPU map[string]time.Duration
	Load        history.MachineLoad

	coresBefore procfs.CPUStat // when the second that Load is to have next began
	syncsBefore struct{ acceptors, services uint64 }
}

func (d *diary) save(life string) error { return writeJSON(filepath.Join(life, diaryFile), d) }

// keepDiary returns at a time in the plan, or when ctx ends. It goes by its last entry and not by
// the clock: after a slow write, a diary that ended early would pass for a death.
func (h *host) keepDiary(ctx context.Context, until time.Duration) error {
	for h.diary.Alive < h.at(until) {
		next := min(h.now().Truncate(child.StatusInterval)+child.StatusInterval, until)
		if !h.sleepUntil(ctx, next) {
			return context.Cause(ctx)
		}
		if err := h.writeDiary(); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) writeDiary() error {
	d, now, end := &h.diary, h.now(), h.scenario.Duration.Duration
	h.countSyncs()
	d.noteLoad(min(now, end))
	d.Alive, d.Machine.Cores = h.at(now), runtime.NumCPU()

	var total, acceptors child.Cost
	for _, p := range h.processes {
		cost := p.status().Cost
		if total = total.Plus(cost); p.Kind == scenario.Acceptor {
			acceptors, d.AcceptorCPU[p.Name] = acceptors.Plus(cost), cost.CPU
		}
	}
	c := &d.Counters
	c.Packets, c.Bytes, c.TotalCPU, c.AcceptorCPU = total.Packets, total.Bytes, total.CPU, acceptors.CPU
	c.ContextSwitches, c.InnerPackets = total.ContextSwitches, total.InnerPackets
	d.Machine.DiskStalls = h.diskStalls()

	if n := len(d.Samples); now >= 0 && now < end && (n == 0 || d.Alive.Sub(d.Samples[n-1].At) >= time.Second) {
		s, err := h.largestAcceptor(d.Alive)
		if err != nil {
			return err
		}
		if s.DiskBytes > 0 {
			d.Samples = append(d.Samples, s)
		}
	}
	return d.save(h.Out)
}

// noteLoad adds the seconds that have ended. Those that a stall has run together all get their mean.
func (d *diary) noteLoad(now time.Duration) {
	l, ended := &d.Load, int(max(now, 0)/time.Second)
	first := d.coresBefore == procfs.CPUStat{}
	if now >= 0 && !first && ended <= len(l.Busy) {
		return
	}
	cores := coreTimes()
	var busy, stolen float64
	if use := shares(d.coresBefore, cores); !first {
		busy, stolen = 1-use.Idle-use.OnDisk-use.Stolen, use.Stolen
	}
	for d.coresBefore = cores; len(l.Busy) < ended; {
		l.Busy, l.Stolen = append(l.Busy, thousandths(busy)), append(l.Stolen, thousandths(stolen))
	}
}

func thousandths(share float64) float64 { return math.Round(max(share, 0)*1000) / 1000 }

// countSyncs brings the count of the window's syncs up to date, if the window was open at the last entry.
func (h *host) countSyncs() {
	d, c := &h.diary, &h.diary.Counters
	if acceptors, services := h.syncs(scenario.Acceptor), h.syncs(scenario.Service); d.Alive == 0 || h.now() < child.StatusInterval {
		d.syncsBefore.acceptors, d.syncsBefore.services = acceptors, services
	} else if d.Alive < h.at(h.scenario.Duration.Duration) {
		c.AcceptorSyncs, c.ServiceSyncs = acceptors-d.syncsBefore.acceptors, services-d.syncsBefore.services
	}
}

// readDiary returns nil for a life that was killed before its first entry, and so started nothing.
func readDiary(life string) (*diary, error) {
	d := new(diary)
	err := readJSON(filepath.Join(life, diaryFile), d)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return d, err
}
