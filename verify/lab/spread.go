package lab

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// A run on separate machines has three steps, and an operator starts each: [Prepare] once, [Host]
// on every machine, and [Merge] once. The hosts never talk to each other. They share a folder that
// says who runs what and a starting time, and keep to one timetable:
//
//	warm-up | window | drain | the clients' machines look transactions up | all stop, and pack
//	      start
//
// Since no host can know when the others are done, the drain and the lookups take a fixed time.

const (
	spreadFile  = "spread.json"
	profilesDir = "profiles"
)

// A Placement says which machines a scenario has. They are numbered from 0, and the processes of
// each kind are dealt to that kind's machines in turn.
type Placement struct {
	Acceptors []netip.Addr // of the first machines, which run the acceptors
	Port      uint16       // of a machine's first acceptor; any others count up from it
	Services  []int
	Clients   []int
}

// A Spread is a scenario dealt out to machines.
type Spread struct {
	ID        string // random, so that results are never merged with another folder
	Scenario  *scenario.Scenario
	Machines  []int            // by process
	Acceptors []netip.AddrPort // by acceptor
	Drain     time.Duration    // and as long again for the lookups
}

// Prepare writes the folder that every machine needs a copy of. It holds all the private keys.
func Prepare(dir string, s *scenario.Scenario, place Placement) (*Spread, error) {
	return prepareSpread(dir, s, place, drainLimit)
}

func prepareSpread(dir string, s *scenario.Scenario, place Placement, drain time.Duration) (_ *Spread, err error) {
	if err := checkSpreadable(s); err != nil {
		return nil, err
	}
	if len(place.Acceptors) == 0 || len(place.Services) == 0 || len(place.Clients) == 0 {
		return nil, errors.New("acceptors, services and clients each need a machine")
	}
	sys, err := system.For(s, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	spread, plan := &Spread{ID: rand.Text(), Scenario: s, Drain: drain}, s.Plan()
	for _, p := range plan.Processes {
		var machine int
		switch p.Kind {
		case scenario.Acceptor:
			machine = p.Index % len(place.Acceptors)
			port := place.Port + uint16(p.Index/len(place.Acceptors))
			spread.Acceptors = append(spread.Acceptors, netip.AddrPortFrom(place.Acceptors[machine], port))
		case scenario.Service:
			machine = place.Services[p.Index%len(place.Services)]
		default:
			machine = place.Clients[p.Index%len(place.Clients)]
		}
		spread.Machines = append(spread.Machines, machine)
	}

	// Only the profiles are kept. Each machine formats its own disk.
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp(dir, "founding-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	nodes := (&run{plan: plan, setup: spread.setup(scratch)}).allNodes()
	if err := sys.Found(s.Cluster, nodes); err != nil {
		return nil, err
	}
	profiles := filepath.Join(dir, profilesDir)
	if err := errors.Join(os.RemoveAll(profiles), os.Rename(filepath.Dir(nodes[0].Profile()), profiles)); err != nil {
		return nil, err
	}
	return spread, writeJSON(filepath.Join(dir, spreadFile), spread)
}

// checkSpreadable allows only what a process can do to itself without knowing who is where.
func checkSpreadable(s *scenario.Scenario) error {
	if s.Cluster.Spares > 0 {
		return errors.New("spares cannot be run on separate machines, since the lab must watch the seats")
	}
	if c := s.Cluster; c.System == "2pc-etcd" || c.Store != "embedded" {
		return errors.New("only Keelwright and 2pc, on the embedded store, run on separate machines")
	}
	if s.Cluster.Modelled() {
		return errors.New("on separate machines, the disks are the machines' own: set cluster.disk=shared")
	}
	if s.Network.ZoneDelay.Duration != 0 {
		return errors.New("on separate machines, the delay between zones is the real network's")
	}
	inward := []scenario.Action{scenario.SetLoad, scenario.Shift, scenario.Slow, scenario.SlowDisk, scenario.Clock}
	for i, e := range s.Events {
		everywhere := e.Do == scenario.SetNetwork && len(e.Target) == 0 && e.ZoneDelay == nil
		if e.Do == scenario.AddGroup || e.Do == scenario.RemoveGroup {
			return fmt.Errorf("event %d: on separate machines, the groups are those that the run begins with", i+1)
		} else if !everywhere && !slices.Contains(inward, e.Do) {
			return fmt.Errorf("event %d: on separate machines, this %q must be done from outside", i+1, e.Do)
		}
	}
	return nil
}

func loadSpread(dir string) (*Spread, error) {
	s := new(Spread)
	if err := readJSON(filepath.Join(dir, spreadFile), s); err != nil {
		return nil, fmt.Errorf("%s is not a prepared folder: %w", dir, err)
	}
	return s, nil
}

func (s *Spread) setup(dir string) *child.Setup {
	return &child.Setup{Scenario: s.Scenario, Dir: dir, Acceptors: s.Acceptors}
}

// drained returns when the drain ends, in the plan's terms.
func (s *Spread) drained() time.Duration { return s.Scenario.Duration.Duration + s.Drain }

// Over returns how long after the start the last processes are stopped.
func (s *Spread) Over() time.Duration { return s.drained() + s.Drain }

// Names lists the processes of each machine.
func (s *Spread) Names() [][]string {
	names := make([][]string, slices.Max(s.Machines)+1)
	for i, p := range s.Scenario.Plan().Processes {
		names[s.Machines[i]] = append(names[s.Machines[i]], p.Name)
	}
	return names
}

// writeJSON replaces a file in one step, since its writer may be killed at any time.
func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}
