package main

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// The roles under which CPU is counted.
const (
	roleDatabases = "databases"
	roleClient    = "client"
	roleAcceptors = "acceptors"
	roleAgents    = "agents"
	roleServices  = "services"
	roleLink      = "link" // this process, which relays what is delayed; it is no part of a booking's CPU
)

// start runs a program until the trial ends, and counts its CPU under the role. The name is that of its log.
// If it ends sooner, the trial fails.
func (t *trial) start(role, name string, cmd *exec.Cmd) error {
	log, err := os.Create(filepath.Join(t.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	if cmd.Stderr = log; cmd.Stdout == nil {
		cmd.Stdout = log
	}
	cmd.Env = slices.Concat(os.Environ(), cmd.Env, t.env)
	p, err := subprocess.Start(cmd, subprocess.Options{Name: name, Grace: 2 * time.Second})
	if err != nil {
		return err
	}
	t.roles[p.PID()] = role
	go func() {
		state := p.State()
		t.fail(fmt.Errorf("%s ended with %v:\n%s", name, state, subprocess.LogExcerpt(log.Name())))
	}()
	t.onClose(func() error {
		if t.profiles {
			_ = p.Stop() // it writes its profile first
		}
		p.Kill()
		return nil
	})
	return nil
}

func (t *trial) startChild(role, name string, o order) (*gob.Encoder, *gob.Decoder, error) {
	orders, ordering, ordersErr := os.Pipe()
	reports, reporting, reportsErr := os.Pipe()
	program, err := os.Executable()
	if err := errors.Join(err, ordersErr, reportsErr); err != nil {
		return nil, nil, err
	}
	defer orders.Close()
	defer reporting.Close()
	t.onClose(ordering.Close)
	context.AfterFunc(t.ctx, func() { reports.Close() })
	cmd := exec.Command(program, childArgument)
	cmd.ExtraFiles = []*os.File{orders, reporting}
	if err := t.start(role, name, cmd); err != nil {
		return nil, nil, err
	}
	o.Settings, o.System, o.Databases, o.Addresses = t.settings, t.name, t.databases, t.addresses
	if t.profiles {
		o.CPUProfile = filepath.Join(t.dir, name+".pprof")
	}
	tell := gob.NewEncoder(ordering)
	return tell, gob.NewDecoder(reports), tell.Encode(o)
}

// cpuSeconds sums by role the time of the trial's processes and their children, living or not.
func (t *trial) cpuSeconds() map[string]float64 {
	const ticksASecond = 100
	seconds := map[string]float64{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		switch role := cmp.Or(t.roles[stat.PID], t.roles[stat.PPID]); {
		case err != nil: // it has gone
		case role != roleLink:
			seconds[role] += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksASecond
		case stat.PID == os.Getpid(): // its other children are the idle servers of other trials
			seconds[role] += stat.CPUTime()
		}
	}
	return seconds
}
