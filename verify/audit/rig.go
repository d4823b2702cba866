//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// settings describe one run. They are saved with its record, where its processes read them.
type settings struct {
	Scenario  string
	Seed      uint64
	Acceptors int
	Zones     int // the acceptors of each group are dealt to this many, in turn; 0 names none
	Retention time.Duration
	Rate      int // transactions a second, from all clients
	Weather   weather
	Stores    map[string]string // the kind of store, by service
	Agents    []string          // the services and clients that use an agent
	Ports     map[string]int    // of the libraries' applications, by service
	Threads   int               // for each acceptor, which then also serves its metrics
	Habits    habits
	MustSee   []string // counts without which the run tested nothing

	KeyRetention time.Duration // of keys and results, if that is longer than Retention
	TCP          bool          // the proxy passes packets over TCP, and at first no UDP
	Sharded      bool          // billing is to be split

	Replicas bool // each service on a database runs as two processes
	Linked   bool // each replica reaches its database through a link of its own
	Standbys bool // each database has a synchronous standby
	MySQL    bool // each "mariadb" store is on MySQL instead

	Resumable     bool   // the acceptors' memory can be put back
	FromChart     bool   // the acceptors begin on empty volumes, and format their own
	Interrupted   bool   // each command that changes the cluster is killed a few times first
	JumpingClocks bool   // every process runs a build whose clocks the rig can move
	WithClocks    string // the folder of that build's programs

	StartsEarlier bool   // every process begins on an earlier build
	Earlier       string // the folder of that build's programs
	StaysEarlier  bool   // that build has other formats, so only it can read the stores
}

func (s settings) services() []string { return slices.Sorted(maps.Keys(s.Stores)) }

func (s settings) serviceProcesses() []string { return slices.Sorted(maps.Keys(s.participants())) }

func (s settings) agents() (names []string) {
	for _, node := range s.Agents {
		names = append(names, node+agentSuffix)
	}
	return names
}

// A rig is a cluster of real processes, and the means to hurt it. Its methods record what they do.
type rig struct {
	settings
	binary, dir string
	record      *recorder
	random      *rand.Rand
	proxy       *proxy
	host        netip.Addr // a loopback address of this run's own
	port        uint16     // the last one used

	acceptors, clients []string
	profiles           map[string]string // of the acceptors
	current            map[string]bool   // the nodes that have been upgraded, if the run StartsEarlier
	environment        map[string]string // a setting that an operator has given a node
	cuts               []fault
	servers            []*process         // the services' databases
	links              map[string]*link   // by replica
	standbys           map[string]standby // by service
	book               *lockBook
	refusals           chan refusal // which wait for the operator

	listings map[string]*process // the latest `keelwright lost` of each restored service

	mu        sync.Mutex
	processes map[string]*process
}

// abandon is the panic that ends a stage which cannot go on.
type abandon struct{ error }

// play runs a scenario and leaves its record in dir.
func play(binary, dir string, s settings, script func(*rig)) {
	must(os.MkdirAll(filepath.Join(dir, "record"), 0o777))
	must(os.MkdirAll(filepath.Join(dir, "logs"), 0o777))
	must(os.MkdirAll(filepath.Join(dir, askedFolder), 0o777))
	text, err := json.Marshal(s)
	must(err)
	must(os.WriteFile(filepath.Join(dir, "settings.json"), append(text, '\n'), 0o666))

	r := &rig{
		settings: s, binary: binary, dir: dir,
		record:      newRecorder(dir, "rig"),
		random:      rand.New(rand.NewPCG(s.Seed, 0)),
		host:        netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](250), rand.N[byte](250), 1 + rand.N[byte](250)}),
		port:        9200, // below any that a kernel hands out
		clients:     []string{"client-0", "client-1"},
		profiles:    map[string]string{},
		current:     map[string]bool{inspector: true},
		processes:   map[string]*process{},
		environment: map[string]string{},
		listings:    map[string]*process{},
		refusals:    make(chan refusal, 64),
		links:       map[string]*link{},
		standbys:    map[string]standby{},
	}
	r.proxy = &proxy{weather: s.Weather, owner: r.owner, random: rand.New(rand.NewPCG(s.Seed, 1)), cuts: faults{}}
	r.proxy.passesTCP = s.TCP
	r.proxy.dropsUDP.Store(s.TCP)
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watchForStalls(ctx) })
	watcher.Go(func() { r.watchMachine(ctx) })
	defer func() {
		for name, p := range r.processes {
			if !slices.Contains(r.servers, p) {
				r.kill(name)
			}
		}
		r.proxy.close()
		cancel()
		watcher.Wait()
		r.readStores()
		r.stopDatabases()
		r.searchForSecrets()
		r.record.file.Close()
	}()
	if r.attempt(r.setUp) {
		for _, service := range r.services() {
			if r.usesLibraries() {
				watcher.Go(func() { r.watchLocks(ctx, service) })
			} else if r.watchedFromOutside(service) {
				st, err := stores[r.Stores[service]](r.dir, service) // before the load, which may take every connection
				must(err)
				watcher.Go(func() { watchHeld(ctx, r.record, service, st) })
			}
		}
		r.start(r.clients...)
		r.start(stranger)
		r.sleep(2, 3)
		// Even a script that gives up is wound down, or parts in flight would look lost.
		r.attempt(func() { script(r) })
		r.attempt(r.windDown)
	}
}

// attempt runs a stage, and records it as broken if it is abandoned.
func (r *rig) attempt(stage func()) (finished bool) {
	defer func() {
		p := recover()
		if a, ok := p.(abandon); ok {
			r.record.add(event{Kind: broke, Text: a.Error()})
		} else if p != nil {
			panic(p)
		}
	}()
	stage()
	return true
}

func (r *rig) setUp() {
	for _, service := range r.services() {
		if d, ok := databases[r.Stores[service]]; ok {
			r.startDatabase(service, d)
		}
	}
	addresses := r.newAddresses(r.Acceptors)
	founder, _ := r.programs(acceptorName(0, 0))
	r.mustRunWith(founder, "init", "cluster", "--acceptors", r.places(addresses), "--services", strings.Join(r.services(), ","),
		"--retention", r.Retention.String())
	for i, address := range addresses {
		r.enrol(0, acceptorName(0, i), address)
		if r.FromChart {
			must(os.RemoveAll(r.disk(acceptorName(0, i))))
		}
	}
	r.start(r.acceptors...)
	r.start(r.serviceProcesses()...)
	r.start(r.agents()...)
	r.await("every service to connect", r.allConnected)
}

// windDown mends everything, gives P4 its five seconds, and has a new process look up every id.
func (r *rig) windDown() {
	r.mend()
	r.start(r.everybody()...)
	r.sleep(2, 2)
	r.stop(append(r.clients, stranger)...)
	r.wait(goodSpell)
	if r.Weather.Delay > 0 {
		r.countDirect()
	}
	if r.TCP {
		r.countTCP()
	}
	if r.Habits.Impatient {
		time.Sleep(hangTime) // or a mute handler would take its lock after its agent had been stopped
	}
	r.listLosses()
	r.start(inspector)
	r.reap(inspector, 2*time.Minute)
	r.stop(r.agents()...)
	if r.usesLibraries() {
		r.kill(r.serviceProcesses()...) // nothing is promised of how a test application ends
	} else {
		r.stop(r.serviceProcesses()...)
	}
	r.stop(r.acceptors...)
	r.noteWarnings()
}

func (r *rig) everybody() []string { return slices.Concat(r.acceptors, r.users()) }

// users are all the nodes but the acceptors.
func (r *rig) users() []string {
	return slices.Concat(r.serviceProcesses(), r.clients, r.agents(), []string{stranger})
}

// newAddresses returns addresses to advertise. The port after each is the acceptor's own.
func (r *rig) newAddresses(n int) (addresses []string) {
	for range n {
		r.port += 2
		addresses = append(addresses, netip.AddrPortFrom(r.host, r.port).String())
	}
	return addresses
}

// enrol takes on an acceptor whose folder a command has just made.
func (r *rig) enrol(group int, name, address string) {
	r.acceptors = append(r.acceptors, name)
	r.record.add(event{Kind: down, Node: name})
	r.record.add(event{Kind: joined, Node: name, Group: group})
	r.place(name, filepath.Join(r.dir, "cluster", name, "acceptor.toml"), address)
}

// place puts an acceptor behind the proxy, by changing the address on which it listens.
func (r *rig) place(name, profile, address string) {
	public := netip.MustParseAddrPort(address)
	private := netip.AddrPortFrom(public.Addr(), public.Port()+1)
	text, err := os.ReadFile(profile)
	must(err)
	edited := strings.Replace(string(text), fmt.Sprintf("listen = '%s'", public), fmt.Sprintf("listen = '%s'", private), 1)
	must(os.WriteFile(profile, []byte(edited), 0o600))
	r.profiles[name] = profile
	r.proxy.front(name, public, private)
}

// start starts those of the nodes that are not running.
func (r *rig) start(names ...string) {
	for _, name := range names {
		if p := r.processes[name]; p == nil || p.exited() {
			r.launch(name, false)
		}
	}
}

func (r *rig) launch(name string, mayExit bool) *process {
	since := now()
	r.record.add(event{Kind: down, Node: name, Since: since})
	r.record.add(event{Kind: booted, Node: name})
	binary, audit := r.programs(name)
	var args, env []string
	if profile, ok := r.profiles[name]; ok {
		args = []string{"serve", "--profile", profile}
		if r.FromChart {
			args = append(args, "--rejoin-if-empty")
		}
		if r.Threads > 0 {
			args, env = append(args, "--metrics", r.metricsAddress(name)), []string{fmt.Sprint("GOMAXPROCS=", r.Threads)}
		}
		if r.Resumable {
			binary, args, env = audit, append([]string{binary}, args...), append(env, roleVariable+"="+guest)
		}
	} else if service, ok := strings.CutSuffix(name, appSuffix); ok {
		return r.launchApp(service)
	} else if node, ok := strings.CutSuffix(name, agentSuffix); ok {
		args = r.agentArguments(node)
	} else {
		// It records itself as up, once its store is open and it is about to call the SDK.
		return r.spawn(name, mayExit || name == inspector || isTwin(name), exec.Command(audit), roleVariable+"="+name, fmt.Sprint(seedVariable, "=", r.random.Uint64()))
	}
	p := r.spawn(name, mayExit, exec.Command(binary, args...), env...)
	r.record.add(event{Kind: up, Node: name, Since: since})
	return p
}

func (r *rig) spawn(name string, mayExit bool, cmd *exec.Cmd, env ...string) *process {
	log, err := os.OpenFile(filepath.Join(r.dir, "logs", name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	must(err)
	defer log.Close()
	logged, err := log.Seek(0, io.SeekEnd)
	must(err)
	cmd.Dir, cmd.Stdout, cmd.Stderr = r.dir, log, log
	cmd.Env = slices.Concat(os.Environ(), []string{"GOMAXPROCS=2"}, env)
	if setting, ok := r.environment[name]; ok {
		cmd.Env = append(cmd.Env, setting)
	}
	if r.JumpingClocks {
		cmd.Env = append(cmd.Env, clockVariable+"="+r.clockOf(name))
	}
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	must(cmd.Start())
	p := &process{name: name, cmd: cmd, done: make(chan struct{})}
	p.mayExit.Store(mayExit)
	go func() {
		p.err = cmd.Wait()
		p.ended = now()
		if !p.mayExit.Load() && !r.noteRefusal(p, r.log(name)[logged:]) {
			r.record.add(event{Kind: broke, Node: name, Text: fmt.Sprint("exited by itself: ", p.err)})
		}
		close(p.done)
	}()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.processes[name] = p
	return p
}

// log returns what a node has printed.
func (r *rig) log(name string) string {
	text, err := os.ReadFile(filepath.Join(r.dir, "logs", name+".log"))
	must(err)
	return string(text)
}

func (r *rig) running() []*process {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(r.processes)), (*process).exited)
}

func (r *rig) owner(sockets map[string]bool) *process {
	if len(sockets) == 0 {
		return nil // the sender has died
	}
	for _, p := range r.running() {
		if p.hasAny(sockets) {
			return p
		}
	}
	return nil
}

// stop ends the nodes politely, and expects them to go with status 0.
func (r *rig) stop(names ...string) {
	for _, name := range names {
		r.record.add(event{Kind: down, Node: name, Since: now()})
		r.processes[name].mayExit.Store(true)
		r.processes[name].signal(syscall.SIGTERM)
	}
	for _, name := range names {
		r.reap(name, patience)
	}
}

func (r *rig) reap(name string, patience time.Duration) {
	for p, late := r.processes[name], time.After(patience); ; {
		select {
		case <-p.done:
			if p.err != nil {
				r.record.add(event{Kind: broke, Node: name, Text: fmt.Sprint("ended with ", p.err)})
			}
			return
		case refused := <-r.refusals:
			r.admit(refused)
		case <-late:
			panic(abandon{fmt.Errorf("%s had not ended after %v", name, patience)})
		}
	}
}
