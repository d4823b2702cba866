package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// HostOptions say which share of a [Spread] to run, when and where.
type HostOptions struct {
	Machine int
	Only    scenario.Kind // if set, the machine's other processes are left to another call
	Start   time.Time     // of the measured window, by the wall clock; it also names the run

	Data     string // for the processes' disks
	Records  string // for the history and the result; it must outlive whatever happens to Data
	Keep     bool   // leave the disks behind
	Profile  bool   // write a CPU profile of each process beside its log
	Progress io.Writer
}

// A host runs one machine's share, from its own start until the run is over or it is killed.
type host struct {
	*run
	spread   *Spread
	prepared string // the folder that Prepare wrote
	share    []int  // of the plan's processes
	lives    string // holds a folder for each time that a host was started for this share
	diary    diary
}

// Host runs a machine's share of the run that was prepared in dir, and returns the path of the
// one file that [Merge] needs from it. If it is killed, so are its processes. Called again with
// the same options, it carries on with the same disks, or only packs if the run is over.
func Host(ctx context.Context, dir string, opts HostOptions) (result string, err error) {
	spread, err := loadSpread(dir)
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("%d-machine-%d", opts.Start.Unix(), opts.Machine)
	if opts.Only != "" {
		name += "-" + string(opts.Only)
	}
	result = filepath.Join(opts.Records, name+bundleExtension)
	if _, err := os.Stat(result); err == nil {
		return result, nil
	}
	data, err := filepath.Abs(filepath.Join(opts.Data, name+"-disks"))
	if err != nil {
		return "", err
	}
	r := &run{Options: Options{Profile: opts.Profile, Progress: opts.Progress}, scenario: spread.Scenario, plan: spread.Scenario.Plan(), setup: spread.setup(data)}
	h := &host{run: r, spread: spread, prepared: dir, lives: filepath.Join(opts.Records, name)}
	for i, p := range r.plan.Processes {
		if spread.Machines[i] == opts.Machine && (opts.Only == "" || opts.Only == p.Kind) {
			h.share = append(h.share, i)
		}
	}
	switch {
	case len(h.share) == 0:
		return "", fmt.Errorf("the run has nothing for %s", name)
	case time.Until(opts.Start) > commonOrigin.Sub(0):
		return "", fmt.Errorf("the start, %v, is too far ahead", opts.Start)
	}

	if err := errors.Join(os.MkdirAll(data, 0o700), os.MkdirAll(opts.Records, 0o755)); err != nil {
		return "", err
	}
	lock, err := vfs.Default.Lock(filepath.Join(data, "lock"))
	if err != nil {
		return "", fmt.Errorf("is %s running already? %w", name, err)
	}
	defer lock.Close()
	r.origin.Store(int64(history.Now().Add(time.Until(opts.Start.Round(0)))))
	h.diary = diary{Spread: spread.ID, Start: opts.Start.Unix(), Share: name, Shift: commonOrigin.Sub(r.at(0))}
	h.diary.AcceptorCPU, h.diary.Load = map[string]time.Duration{}, history.MachineLoad{Machine: opts.Machine, Cores: runtime.NumCPU()}
	if err := h.carryOn(ctx); err != nil {
		return "", err
	}
	if err := pack(h.lives, result); err != nil {
		return "", err
	}
	if err = os.RemoveAll(h.lives); !opts.Keep {
		err = errors.Join(err, os.RemoveAll(data))
	}
	return result, err
}

// carryOn leaves the disks and the recordings in place however it ends, for the next host to find.
func (h *host) carryOn(ctx context.Context) (err error) {
	defer func() {
		h.countSyncs() // one slow write of the diary can outlast a short life's part of the window
		for _, p := range h.processes {
			err = errors.Join(err, p.close())
			if len(p.lives) > 0 && !p.lives[0].Running() && p.lives[0].State().ExitCode() > 0 {
				h.diary.Crashed = append(h.diary.Crashed, p.Name)
			}
		}
		if h.Out != "" {
			err = errors.Join(err, h.diary.save(h.Out))
		}
	}()
	return h.goThrough(ctx, h.install, h.serve, h.conclude)
}

// install makes this life's folder, and readies the disks.
func (h *host) install(context.Context) (err error) {
	if h.lives, err = filepath.Abs(h.lives); err != nil {
		return err
	}
	if err := os.MkdirAll(h.lives, 0o755); err != nil {
		return err
	}
	if h.Out, err = os.MkdirTemp(h.lives, "life-"); err != nil {
		return err
	}
	h.live = h.Out
	// Neither the setup nor the profiles are synced, so after a power loss they may be empty.
	stale := filepath.Dir(h.auditor().Profile())
	if err := errors.Join(os.RemoveAll(stale), h.setup.Save(), os.Mkdir(filepath.Join(h.Out, "logs"), 0o755), os.Mkdir(h.clientRecordings(), 0o755)); err != nil {
		return err
	}
	h.nodes = h.allNodes()
	for _, n := range []system.Node{h.auditor(), system.OperatorOf(h.nodes)} {
		if _, err := h.installProfile(n); err != nil {
			return err
		}
	}
	for _, index := range h.share {
		node := h.nodes[index]
		var profile *config.Profile
		for _, endpoint := range node.Endpoints(h.scenario.Cluster) {
			if profile, err = h.installProfile(endpoint); err != nil {
				return err
			}
		}
		_, err = os.Stat(node.Dir)
		empty, begun := errors.Is(err, os.ErrNotExist), h.now() >= -scenario.WarmUp
		if empty && !begun && node.Kind == scenario.Acceptor && h.scenario.Cluster.System == "keelwright" {
			if err := server.Format(vfs.Default, profile); err != nil {
				return err
			}
		}
		p, err := newProcess(h.run, index)
		if err != nil {
			return err
		}
		h.processes, h.diary.Processes = append(h.processes, p), append(h.diary.Processes, p.Name)
		if p.lostDisk = empty && begun; p.lostDisk {
			p.diskLosses++
			h.diary.LostDisks = append(h.diary.LostDisks, p.Name)
		}
	}
	return nil
}

func (h *host) installProfile(n system.Node) (*config.Profile, error) {
	profile, err := config.Load(filepath.Join(h.prepared, profilesDir, filepath.Base(n.Profile())))
	if err != nil {
		return nil, err
	}
	if profile.Server != nil {
		profile.Server.Dir, profile.Server.Listen = n.Dir, child.Local(n).String()
	}
	return profile, profile.Save(n.Profile())
}

// serve keeps the processes running until the drain is over, and the diary up to date.
func (h *host) serve(ctx context.Context) error {
	if h.now() >= h.spread.drained() {
		h.say("the run is over, so there is only the packing to do")
		return nil
	}
	h.say("starting %d processes at %.1fs; the run is over at %v", len(h.processes), h.now().Seconds(), h.spread.Over())
	h.diary.Began = history.Now()
	if err := h.writeDiary(); err != nil {
		return err
	}
	for _, p := range h.processes {
		if err := p.start(); err != nil {
			return err
		}
	}
	var probe sync.WaitGroup
	defer probe.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probe.Go(func() { h.failOn(h.probeDisk(ctx, h.setup.Dir)) })
	if h.now() < -scenario.WarmUp {
		if err := errors.Join(h.letGroupsIn(ctx), h.keepDiary(ctx, 0)); err != nil {
			return err
		}
		// A client that was late would go on to offer less than the scenario says, and fail nothing.
		if i := slices.IndexFunc(h.processes, func(p *process) bool { return !p.status().Ready }); i >= 0 {
			return fmt.Errorf("%s could not serve by the start; see %s", h.processes[i].Name, h.processes[i].logPath())
		}
	}
	return h.keepDiary(ctx, h.spread.drained())
}

// letGroupsIn plays the operator, on the machine of the first acceptor.
func (h *host) letGroupsIn(ctx context.Context) error {
	if h.share[0] != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, -scenario.WarmUp-h.now())
	defer cancel()
	if err := h.foundGroups(ctx); err != nil {
		return fmt.Errorf("not all groups had joined by the warm-up: %w", err)
	}
	return nil
}

// conclude is this machine's part of [run.conclude].
func (h *host) conclude(ctx context.Context) (err error) {
	if err := h.stop(scenario.Client); err != nil {
		return err
	}
	if len(h.each(scenario.Client)) > 0 && h.now() < h.spread.Over() {
		if err := h.lookUpOwn(ctx); err != nil {
			return err
		}
		h.diary.Machine.RoundTrip = measureConnect(h.spread.Acceptors)
	}
	if slices.ContainsFunc(h.processes, (*process).running) {
		h.sleepUntil(ctx, h.spread.Over())
	}
	if ctx.Err() != nil {
		return nil
	}
	if err := errors.Join(h.stop(scenario.Service), h.stop(scenario.Acceptor)); err != nil {
		return err
	}
	if len(h.each(scenario.Acceptor)) > 0 {
		if h.diary.Machine.Sync, err = measureSync(vfs.Default, h.setup.Dir); err != nil {
			return err
		}
	}
	// An earlier host may have died while it read the stores, and what is read twice counts twice.
	partial, err := filepath.Glob(filepath.Join(h.lives, "*", storeRecording+"*"))
	for _, path := range partial {
		err = errors.Join(err, os.Remove(path))
	}
	if err != nil {
		return err
	}
	return h.readStores()
}

// lookUpOwn asks about the transactions of this machine's clients, in all their lives.
func (h *host) lookUpOwn(ctx context.Context) error {
	folders, err := filepath.Glob(filepath.Join(h.lives, "*", filepath.Base(h.clientRecordings())))
	if err != nil {
		return err
	}
	var ids []keelwright.ID
	for _, folder := range folders {
		more, err := h.toLookUp(folder)
		if err != nil {
			return err
		}
		ids = append(ids, more...)
	}
	h.say("looking up %d transactions", len(ids))
	return h.lookUp(ctx, ids)
}
