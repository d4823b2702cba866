package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/report"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// fetches is how many bundles are read at a time.
const fetches = 8

// MergeOptions say what a [Merge] is to make of the hosts' results.
type MergeOptions struct {
	Out    string // becomes a run directory like that of [Run]
	Faults string // a file of the faults that were done from outside, if any; see [declared]

	// Ahead is how far each machine's wall clock was measured to be ahead of some common one, if
	// it was. Skew is the most by which two may still differ, after correcting for that.
	Ahead []time.Duration
	Skew  time.Duration
}

// A merger puts the hosts' results on one clock.
type merger struct {
	*run
	spread  *Spread
	ahead   map[string]time.Duration // by process
	diaries []*diary                 // with their times shifted
	claimed sync.Map                 // the lives that some bundle has supplied
}

// Merge checks the run that was prepared in dir, given what each [Host] returned, as paths or URLs.
func Merge(ctx context.Context, dir string, bundles []string, opts MergeOptions) (_ *report.Report, err error) {
	spread, err := loadSpread(dir)
	if err != nil {
		return nil, err
	}
	declared, err := readDeclared(opts.Faults)
	if err != nil {
		return nil, err
	}
	s := spread.Scenario
	m := &merger{run: &run{Options: Options{Out: opts.Out}, scenario: s, plan: s.Plan(), setup: spread.setup("")}, spread: spread}
	if m.ahead, err = spread.byProcess(opts.Ahead); err != nil {
		return nil, err
	}
	if err := m.makeOut(); err != nil {
		return nil, err
	}
	if m.live, err = os.MkdirTemp(m.Out, "merging-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(m.live)) }()
	if err := m.gather(ctx, bundles); err != nil {
		return nil, err
	}

	m.origin.Store(int64(commonOrigin))
	m.record = history.Run{
		Machine: history.Machine{Procs: s.Cluster.Procs},

		Name: s.Name, Seed: s.Seed, Scenario: s, Retention: s.Cluster.Retention.Duration, Skew: opts.Skew, Ahead: opts.Ahead,
		Start: m.at(0), End: m.at(s.Duration.Duration), Drained: m.at(spread.drained()),
	}
	m.recordPlannedFaults()
	for _, d := range declared {
		fault, err := d.fault(spread, m.diaries[0].Start)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", opts.Faults, err)
		}
		m.record.Faults = append(m.record.Faults, fault)
	}
	if err := m.recordLives(); err != nil {
		return nil, err
	}
	m.addUp()
	return m.judge()
}

// byProcess gives each process the offset of its machine's clock.
func (s *Spread) byProcess(offsets []time.Duration) (map[string]time.Duration, error) {
	machines, all := s.Names(), map[string]time.Duration{}
	if len(offsets) != 0 && len(offsets) != len(machines) {
		return nil, fmt.Errorf("there are %d machines, but %d clock offsets", len(machines), len(offsets))
	}
	for machine, offset := range offsets {
		for _, name := range machines[machine] {
			all[name] = offset
		}
	}
	return all, nil
}

// gather brings all the recordings into one directory, and sorts the diaries by age.
func (m *merger) gather(ctx context.Context, bundles []string) error {
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(fetches)
	for i, bundle := range bundles {
		g.Go(func() error {
			diaries, err := m.gatherBundle(ctx, bundle, filepath.Join(m.live, strconv.Itoa(i)))
			if err != nil {
				return fmt.Errorf("%s: %w", bundle, err)
			}
			mu.Lock()
			defer mu.Unlock()
			m.diaries = append(m.diaries, diaries...)
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if len(m.diaries) == 0 {
		return errors.New("there are no results to merge")
	}
	slices.SortFunc(m.diaries, func(a, b *diary) int { return cmp.Compare(a.Began, b.Began) })
	for _, d := range m.diaries {
		switch first := m.diaries[0]; {
		case d.Spread != m.spread.ID:
			return fmt.Errorf("%s was run from another prepared folder", d.Share)
		case d.Start != first.Start:
			return fmt.Errorf("%s and %s are of different runs", d.Share, first.Share)
		case len(d.Crashed) > 0:
			return fmt.Errorf("%v ended with an error; see %s", d.Crashed, filepath.Join(m.Out, "logs", d.Share))
		}
	}
	return nil
}

func (m *merger) gatherBundle(ctx context.Context, bundle, scratch string) (diaries []*diary, err error) {
	if err := unpack(ctx, bundle, scratch); err != nil {
		return nil, err
	}
	lives, err := filepath.Glob(filepath.Join(scratch, "*"))
	if err != nil {
		return nil, err
	}
	for _, life := range lives {
		d, err := readDiary(life)
		if err != nil {
			return nil, err
		} else if d == nil {
			continue
		}
		if len(d.Processes) > 0 {
			d.Shift -= m.ahead[d.Processes[0]]
		}
		logs := filepath.Join(m.Out, "logs", filepath.Base(d.Share), filepath.Base(life))
		if _, twice := m.claimed.LoadOrStore(logs, nil); twice {
			return nil, fmt.Errorf("the result of %s is given twice", d.Share)
		}
		err = errors.Join(os.RemoveAll(logs), os.CopyFS(logs, os.DirFS(filepath.Join(life, "logs"))))
		for _, folder := range []string{life, filepath.Join(life, filepath.Base(m.clientRecordings()))} {
			err = errors.Join(err, shiftRecordings(folder, m.live, d.Shift))
		}
		if err != nil {
			return nil, err
		}
		if d.Began != 0 {
			d.Began, d.Alive = d.Began.Add(d.Shift), d.Alive.Add(d.Shift)
		}
		for i := range d.Samples {
			d.Samples[i].At = d.Samples[i].At.Add(d.Shift)
		}
		diaries = append(diaries, d)
	}
	return diaries, os.RemoveAll(scratch)
}

func shiftRecordings(from, to string, shift time.Duration) error {
	h, err := history.Open(from)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(h.AddTo(to, shift), h.Close())
}

// recordLives describes each process to the checker, and the times for which its host was down.
func (m *merger) recordLives() error {
	declared := slices.Clone(m.record.Faults)
	for _, p := range m.plan.Processes {
		lives := slices.DeleteFunc(slices.Clone(m.diaries), func(d *diary) bool { return d.Began == 0 || !slices.Contains(d.Processes, p.Name) })
		// An acceptor's recordings feed no check, so it is enough to know when it was down.
		excused := p.Kind == scenario.Acceptor && slices.ContainsFunc(declared, func(f history.Fault) bool {
			return scenario.Action(f.Do).Kills() && slices.Contains(f.Targets, p.Name)
		})
		if !excused && (len(lives) == 0 || lives[0].Began >= m.at(-scenario.WarmUp)) {
			return fmt.Errorf("no result shows %s running when the warm-up began", p.Name)
		}
		described := describe(p)
		for i, d := range lives {
			described.Clock = d.Share
			outage := history.Fault{Do: string(scenario.Kill), Start: d.Alive, Targets: []string{p.Name}}
			if i+1 < len(lives) {
				if outage.End = lives[i+1].Began; outage.End < outage.Start {
					return fmt.Errorf("%s seems to have run twice at once", p.Name)
				}
				if slices.Contains(lives[i+1].LostDisks, p.Name) {
					outage.Do = string(scenario.Wipe)
				}
			}
			// A host ends the drain by its own clock. If that is ahead it stops early, which is no death.
			if outage.Start < m.record.Drained.Add(-max(m.ahead[p.Name], 0)) {
				m.recordOutageOnce(outage)
			}
		}
		m.record.Processes = append(m.record.Processes, described)
	}
	return nil
}

// recordOutageOnce makes one fault of all the processes that died with a host.
func (m *merger) recordOutageOnce(outage history.Fault) {
	for i := range m.record.Faults {
		if f := &m.record.Faults[i]; f.Do == outage.Do && f.Start == outage.Start && f.End == outage.End {
			f.Targets = append(f.Targets, outage.Targets...)
			return
		}
	}
	m.record.Faults = append(m.record.Faults, outage)
}

// addUp counts the cores of all hosts, and takes the slowest round trip and syncs.
func (m *merger) addUp() {
	c, machine, cores := &m.record.Counters, &m.record.Machine, map[string]int{}
	m.record.AcceptorCPU = map[string]time.Duration{}
	for _, d := range m.diaries {
		m.addLoad(d.Load)
		for name, cpu := range d.AcceptorCPU {
			m.record.AcceptorCPU[name] += cpu
		}
		c.Packets += d.Counters.Packets
		c.InnerPackets += d.Counters.InnerPackets
		c.Bytes += d.Counters.Bytes
		c.AcceptorSyncs += d.Counters.AcceptorSyncs
		c.ServiceSyncs += d.Counters.ServiceSyncs
		c.ContextSwitches += d.Counters.ContextSwitches
		c.AcceptorCPU += d.Counters.AcceptorCPU
		c.TotalCPU += d.Counters.TotalCPU
		m.record.Samples = append(m.record.Samples, d.Samples...)
		machine.RoundTrip, machine.Sync = max(machine.RoundTrip, d.Machine.RoundTrip), max(machine.Sync, d.Machine.Sync)
		for second, stall := range d.Machine.DiskStalls {
			m.noteStall(second, stall)
		}
		cores[d.Share] = max(cores[d.Share], d.Machine.Cores)
	}
	for _, n := range cores {
		machine.Cores += n
	}
}

// addLoad joins what the hosts of one machine have seen of it, in all their lives.
func (m *merger) addLoad(l history.MachineLoad) {
	all := &m.record.Machines
	i, found := slices.BinarySearchFunc(*all, l.Machine, func(l history.MachineLoad, n int) int { return cmp.Compare(l.Machine, n) })
	if !found {
		seconds := m.scenario.Duration.Duration / time.Second
		*all = slices.Insert(*all, i, history.MachineLoad{Machine: l.Machine, Cores: l.Cores, Busy: make([]float64, seconds), Stolen: make([]float64, seconds)})
	}
	joined := (*all)[i]
	for n := range min(len(l.Busy), len(joined.Busy)) {
		joined.Busy[n], joined.Stolen[n] = max(joined.Busy[n], l.Busy[n]), max(joined.Stolen[n], l.Stolen[n])
	}
}
