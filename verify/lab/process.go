package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/diskfault"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// stopLimit is how long a child has to stop when asked.
const stopLimit = 20 * time.Second

// A process is a child of the lab, through all its lives. One goroutine at a time acts on it.
type process struct {
	system.Node
	run   *run
	index int
	disk  *diskfault.Disk
	log   *os.File

	lives       []*life
	life        atomic.Pointer[life] // nil while it is down
	paused      bool
	switchedOff bool   // its group has retired
	lostDisk    bool   // and has not served since
	diskLosses  int    // that the lab knows of
	outage      func() // ends the record of a stop that the plan did not call for

	snapshots []snapshot
	tampering sync.Mutex // keeps a snapshot from seeing half of some harm
}

// A life is one operating-system process.
type life struct {
	*subprocess.Process
	stdin  io.WriteCloser
	status atomic.Pointer[child.Status]
	doomed atomic.Bool   // the lab has killed it or asked it to stop
	exited chan struct{} // closed after its last status is in
}

func newProcess(r *run, index int) (p *process, err error) {
	p = &process{Node: r.setup.Node(index, r.plan.Processes[index]), run: r, index: index}
	p.snapshots = p.planSnapshots()
	if p.disk, err = diskfault.Open(p.Dir); err != nil {
		return nil, err
	}
	if p.log, err = os.Create(p.logPath()); err != nil {
		return nil, errors.Join(err, p.disk.Close())
	}
	return p, nil
}

func (p *process) close() error {
	p.kill()
	return errors.Join(p.disk.Close(), p.log.Close())
}

func (p *process) logPath() string { return filepath.Join(p.run.Out, "logs", p.Name+".log") }

func (p *process) start() error {
	cmd, err := p.command()
	if err != nil {
		return err
	}
	statuses, childEnd, err := os.Pipe()
	if err != nil {
		return err
	}
	defer childEnd.Close()
	cmd.ExtraFiles = []*os.File{childEnd}
	l := &life{exited: make(chan struct{})}
	l.status.Store(new(child.Status))
	if l.stdin, err = cmd.StdinPipe(); err == nil {
		err = p.run.kernel.Do(func() (err error) {
			l.Process, err = subprocess.Start(cmd, subprocess.Options{Name: p.Name})
			return err
		})
	}
	if err != nil {
		return errors.Join(err, statuses.Close())
	}
	p.lives = append(p.lives, l)
	p.life.Store(l)
	go p.watch(l, statuses)
	return nil
}

func (p *process) command() (*exec.Cmd, error) {
	r := p.run
	spec := child.Spec{Setup: r.setup.Path(), Process: p.index, Recordings: r.live, Origin: r.at(0), LostDisk: p.lostDisk}
	if p.Kind == scenario.Client {
		spec.Recordings = r.clientRecordings()
	}
	if r.Profile {
		spec.CPUProfile = filepath.Join(r.Out, "logs", fmt.Sprintf("%s.%d.prof", p.Name, len(p.lives)))
	}
	encoded, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self, p.Name) // the argument is only for ps
	cmd.Stdout, cmd.Stderr = p.log, p.log
	// No setting of the Go runtime is added that a user's processes would not have. A CPU limit sets GOMAXPROCS.
	cmd.Env = append(os.Environ(), child.EnvSpec+"="+string(encoded))
	if procs := r.scenario.Cluster.Procs; procs > 0 && p.Kind != scenario.Acceptor {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", procs))
	}
	if p.Kind == scenario.Service && p.diskLosses > 0 { // the lab is the operator who accepts the loss, so that the run can show it
		cmd.Env = append(cmd.Env, fmt.Sprint(system.EnvDiskLosses+"=", p.diskLosses))
	}
	return cmd, nil
}

// watch follows a life to its end, and fails the run if nothing explains that.
func (p *process) watch(l *life, statuses io.ReadCloser) {
	defer close(l.exited)
	for in := json.NewDecoder(statuses); ; {
		status := new(child.Status)
		if in.Decode(status) != nil {
			break
		}
		l.status.Store(status)
	}
	_ = statuses.Close()
	state := l.State()
	asked := l.doomed.Load() && (state.Success() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL)
	if !asked && !p.mayStopForDisk() {
		p.run.fail(fmt.Errorf("%s ended by itself (%v). From %s:\n%s", p.Name, state, p.logPath(), subprocess.LogExcerpt(p.logPath())))
	}
}

func (p *process) running() bool { return p.life.Load() != nil && !p.paused }

func (p *process) status() child.Status {
	if l := p.life.Load(); l != nil {
		return *l.status.Load()
	}
	return child.Status{}
}

// kill returns once the process is gone.
func (p *process) kill() {
	l := p.life.Swap(nil)
	if l == nil {
		return
	}
	l.doomed.Store(true)
	l.Kill()
	<-l.exited
	p.paused = false
	p.lostDisk = p.lostDisk && !l.status.Load().Ready
}

// stop asks the process to finish what it is doing and exit.
func (p *process) stop() error {
	l := p.life.Load()
	if l == nil {
		return nil
	}
	defer p.kill()
	l.doomed.Store(true)
	_ = l.stdin.Close()
	l.Signal(syscall.SIGCONT)
	select {
	case <-l.exited:
		return nil
	case <-time.After(stopLimit):
		err := fmt.Errorf("%s did not stop within %v; its stacks are in %s", p.Name, stopLimit, p.logPath())
		p.run.fail(err) // before watch can blame the signal
		l.Signal(syscall.SIGQUIT)
		<-l.exited
		return err
	}
}
