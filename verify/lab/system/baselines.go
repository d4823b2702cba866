package system

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/verify/baselines"
	"github.com/keelwright/keelwright/verify/lab/kernelnet"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// twoPhase is what the baselines share: their clients and participants.
type twoPhase struct {
	logger       *slog.Logger
	network      baselines.Network
	coordinators int // the first so many acceptors; any others stand idle
}

func (t twoPhase) Found(c scenario.Cluster, nodes []Node) error {
	return issueProfiles(c, nodes, func(*config.Profile) error { return nil })
}

func (t twoPhase) load(ctx context.Context, n Node) (context.Context, *config.Profile, error) {
	profile, err := config.Load(n.Profile())
	if err == nil {
		profile.Acceptors = profile.Acceptors[:t.coordinators]
	}
	return kernelnet.WithHost(ctx, n.Address.Addr()), profile, err
}

func (t twoPhase) Serve(ctx context.Context, n Node, store keelwright.Store, trace keelwright.Trace) error {
	ctx, profile, err := t.load(ctx, n)
	if err != nil {
		return err
	}
	return baselines.Serve(ctx, profile, t.network, store, trace)
}

func (t twoPhase) Dial(ctx context.Context, n Node, trace keelwright.Trace) (Client, error) {
	ctx, profile, err := t.load(ctx, n)
	if err != nil {
		return nil, err
	}
	client, err := baselines.Dial(ctx, profile, t.network, n.Index, trace)
	if err != nil {
		return nil, err
	}
	return client, nil
}

// classic is the baseline 2pc.
type classic struct{ twoPhase }

func (c classic) Accept(ctx context.Context, n Node, opts AcceptOptions) error {
	if n.Index >= c.coordinators {
		opts.Ready()
		<-ctx.Done()
		return nil
	}
	ctx, profile, err := c.load(ctx, n)
	if err != nil {
		return err
	}
	dir := filepath.Join(n.Dir, "decisions")
	open := func(context.Context) (baselines.Decisions, error) {
		decisions, err := baselines.OpenLog(opts.FS, dir)
		if !errors.Is(err, wal.ErrMissing) && !(opts.LostDisk && errors.Is(err, wal.ErrDamaged)) {
			return decisions, err
		}
		// This is the first start, or there is no other copy and nothing better to do.
		if err := errors.Join(os.RemoveAll(dir), wal.Create(opts.FS, dir)); err != nil {
			return nil, err
		}
		return baselines.OpenLog(opts.FS, dir)
	}
	baselines.Coordinator{Profile: profile, Network: c.network, Open: open, Ready: opts.Ready, Logger: c.logger}.Run(ctx)
	return nil
}

// overEtcd is the baseline 2pc-etcd. Each acceptor is a coordinator and a member of etcd.
type overEtcd struct{ twoPhase }

// UsesTCP reports whether a system's network faults are the kernel's to apply.
func UsesTCP(s System) bool {
	_, ok := s.(overEtcd)
	return ok
}

func newOverEtcd(s *scenario.Scenario, logger *slog.Logger) (System, error) {
	plan := s.Plan()
	beyondSeams := []scenario.Action{scenario.PowerLoss, scenario.SlowDisk, scenario.FullDisk, scenario.Clock}
	for _, f := range plan.Faults {
		if len(f.Targets) == 0 || plan.Processes[f.Targets[0]].Kind != scenario.Acceptor { // they come first
			continue
		}
		if do := f.Event.Do; slices.Contains(beyondSeams, do) {
			return nil, fmt.Errorf("%s cannot be applied to an acceptor of 2pc-etcd: etcd uses the real disk and clock", do)
		} else if do.LosesDisk() {
			return nil, fmt.Errorf("%s cannot be applied to an acceptor of 2pc-etcd: the lab does not replace etcd's members", do)
		}
	}
	for at := -scenario.WarmUp; at != scenario.Forever; at = plan.Conditions(0, at).Until {
		if _, err := Losses(plan, at); err != nil {
			return nil, err
		}
	}
	if _, err := exec.LookPath("etcd"); err != nil {
		return nil, fmt.Errorf("2pc-etcd needs etcd, which Debian has as etcd-server: %w", err)
	}
	return overEtcd{twoPhase{logger, baselines.OverGRPC, s.Cluster.Acceptors}}, nil
}

// Losses returns the share of packets that each process loses on the way to each other at a time,
// or an error if the plan asks for anything else, which the kernel cannot be made to do.
func Losses(plan *scenario.Plan, at time.Duration) ([][]float64, error) {
	losses := make([][]float64, len(plan.Processes))
	for from := range losses {
		for _, l := range plan.Conditions(from, at).Links {
			if l.Delay.Duration > 0 || l.Jitter.Duration > 0 || l.Duplicate > 0 || l.Reorder > 0 || l.Loss > 0 && (l.LossBurst > 1 || l.LossSlot.Duration > 0) {
				return nil, errors.New("delay, jitter, duplicate, reorder, loss_slot and loss_burst cannot be applied to 2pc-etcd: for TCP the lab has only independent loss and cuts")
			}
			if l.Cut {
				l.Loss = 1
			}
			losses[from] = append(losses[from], l.Loss)
		}
	}
	return losses, nil
}

func (e overEtcd) Accept(ctx context.Context, n Node, opts AcceptOptions) error {
	ctx, profile, err := e.load(ctx, n)
	if err != nil {
		return err
	}
	runtime.LockOSThread() // etcd dies with the thread that starts it
	defer runtime.UnlockOSThread()
	member, err := baselines.StartMember(ctx, profile)
	if err != nil {
		return err
	}
	opts.Beside(member)
	running, stop := context.WithCancelCause(ctx)
	go func() { stop(member.Wait()) }()
	baselines.Coordinator{Profile: profile, Network: e.network, Open: member.Open, Ready: opts.Ready, Logger: e.logger}.Run(running)
	if ctx.Err() == nil {
		err = context.Cause(running)
	}
	return errors.Join(err, member.Close())
}
