package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// A Plan is what a scenario comes to under its seed.
type Plan struct {
	Processes []Process `json:"processes"` // acceptors, then services, then clients
	Faults    []Fault   `json:"faults"`    // in order of their start
	Groups    []Group   `json:"groups"`    // oldest first

	load    Load // before any fault
	network Network
}

// A Process is one of the operating-system processes of a run.
type Process struct {
	Name     string `json:"name"`
	Kind     Kind   `json:"kind"`
	Index    int    `json:"index"` // among the processes of its kind
	Zone     int    `json:"zone"`
	Services []int  `json:"services,omitempty"`
	Clients  []int  `json:"clients,omitempty"`
	Group    int    `json:"group,omitempty"`   // of an acceptor
	Member   int    `json:"member,omitempty"`  // and its number there
	Spare    bool   `json:"spare,omitempty"`   // it has no seat at first, and Member is its number among all the spares
	Replica  int    `json:"replica,omitempty"` // replicas of the same services are listed together
	Shard    bool   `json:"shard,omitempty"`   // of a service, whose number [history.Service.Whole] gives
}

// A Fault is one occurrence of an event. Times count from the start of the measured window.
type Fault struct {
	Event     Event         `json:"event"`
	Start     time.Duration `json:"start"`
	End       time.Duration `json:"end"` // no later than the end of the window
	Permanent bool          `json:"permanent,omitempty"`
	// Targets and From are sorted indexes into [Plan.Processes], with the defaults filled in:
	// everyone for a network event, the clients for load and shift, and everyone else for
	// the far side of a cut.
	Targets []int `json:"targets"`
	From    []int `json:"from,omitempty"`
	// Databases are those that it kills, each given as the first process that uses it. Such a fault
	// has no Targets.
	Databases []int  `json:"databases,omitempty"`
	Seed      uint64 `json:"seed"` // for whatever the fault itself draws
}

// ServiceName returns the name of the service with the given number.
func ServiceName(service int) string { return history.Service(service).String() }

// ClientName returns the name of the client with the given number. A process is named for its first client.
func ClientName(client int) string { return "client-" + strconv.Itoa(client) }

// Plan expands a valid scenario. An event due after the window does not happen, and one that
// would be undone after it is undone at its end.
func (s *Scenario) Plan() *Plan {
	groups, _ := s.groups()
	faults := s.occurrences(groups)
	plan := &Plan{Processes: s.deal(faults), Groups: groups, load: s.Load, network: s.Network}
	for _, f := range faults {
		plan.resolve(&f)
		plan.Faults = append(plan.Faults, f)
		if crash := plan.databaseCrash(f, s.Cluster); len(crash.Databases) > 0 {
			plan.Faults = append(plan.Faults, crash)
		}
	}
	return plan
}

// databaseCrash is what a power loss does to the databases of the services that it hits in all their
// replicas. Whatever such a service has not synced is in its server, and not in its own process.
func (p *Plan) databaseCrash(f Fault, c Cluster) Fault {
	crash := Fault{Event: Event{Do: Kill}, Start: f.Start, End: f.End, Permanent: f.Permanent}
	if f.Event.Do != PowerLoss || !c.SQL() {
		return crash
	}
	for _, i := range f.Targets {
		first := p.Processes[i]
		whole := first.Kind == Service && first.Replica == 0
		for replica := range c.Replicas {
			whole = whole && f.Hits(i+replica)
		}
		if whole {
			crash.Event.Target = append(crash.Event.Target, Selector{Database, first.Services[0]})
			crash.Databases = append(crash.Databases, i)
		}
	}
	return crash
}

// occurrences repeats the events, and replaces each "any" in them by a number.
func (s *Scenario) occurrences(groups []Group) []Fault {
	var faults []Fault
	for i, e := range s.Events {
		// With a stream of its own, an event's draws do not change when another is edited.
		rng := rand.New(rand.NewPCG(uint64(s.Seed), uint64(i)))
		for at := range e.starts(s.Duration) {
			f := Fault{Event: e, Start: at, End: s.Duration.Duration, Seed: rng.Uint64()}
			switch {
			case e.For != nil:
				f.End = min(at+e.For.Duration, f.End)
			case e.Do.LosesDisk():
				f.End = at // what is permanent is the loss; the restart is part of the action
			default:
				f.Permanent = true
			}
			first, end := acceptorsAt(groups, s.Cluster.Acceptors, at)
			drawn := s.Cluster.drawAny(rng, slices.Concat(e.Target, e.From), first, end)
			f.Event.Target, f.Event.From = drawn[:len(e.Target)], drawn[len(e.Target):]
			faults = append(faults, f)
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return faults
}

// drawAny numbers each "any", avoiding those that the event already names while others remain.
func (c Cluster) drawAny(rng *rand.Rand, selectors []Selector, firstAcceptor, endAcceptor int) []Selector {
	for i, sel := range selectors {
		if sel.Index != Any {
			continue
		}
		first, end := 0, c.count(sel.Kind)
		if sel.Kind == Acceptor {
			first, end = firstAcceptor, endAcceptor
		}
		for _, sel.Index = range rng.Perm(end - first) {
			if sel.Index += first; !slices.Contains(selectors, sel) {
				break
			}
		}
		selectors[i] = sel
	}
	return selectors
}

// deal lists the processes. Each kind is dealt to the zones in turn, starting from zone 0.
func (s *Scenario) deal(faults []Fault) []Process {
	c, sharded, named := s.grown(), s.ShardedServices(), make(map[int]bool)
	for _, f := range faults {
		for _, sel := range slices.Concat(f.Event.Target, f.Event.From) {
			if sel.Kind == Service && sel.Index >= sharded {
				named[sel.Index] = true
			}
		}
	}
	shared := make([][]int, min(c.ServiceProcesses, c.Services-sharded-len(named)))
	var alone []int
	for service := sharded; service < c.Services; service++ {
		if named[service] {
			alone = append(alone, service)
		} else {
			turn := (service - sharded - len(alone)) % len(shared)
			shared[turn] = append(shared[turn], service)
		}
	}

	var processes []Process
	add := func(kind Kind, index int, name string, services []int) {
		processes = append(processes, Process{Name: name, Kind: kind, Index: index, Zone: index % c.Zones, Services: services})
	}
	replicate := func(index int, name string, services []int) {
		for replica := range c.Replicas {
			add(Service, index*c.Replicas+replica, name, services)
			if p := &processes[len(processes)-1]; c.Replicas > 1 {
				p.Name, p.Replica = fmt.Sprint(name, "-replica-", replica), replica
			}
		}
	}
	for i := range c.count(Acceptor) {
		add(Acceptor, i, fmt.Sprint("acceptor-", i), nil)
		processes[i].Group, processes[i].Member = i/c.Acceptors, i%c.Acceptors
	}
	for i := range c.count(Spare) {
		add(Acceptor, len(processes), fmt.Sprint("spare-", i), nil)
		p := &processes[len(processes)-1]
		p.Spare, p.Group, p.Member = true, i/c.Spares, i
		p.Zone = ((p.Group+1)*c.Acceptors + i%c.Spares) % c.Zones
	}
	for i, services := range shared {
		replicate(i, fmt.Sprint("services-", i), services)
	}
	for i, service := range alone {
		replicate(len(shared)+i, fmt.Sprint("service-", service), []int{service})
	}
	next := len(shared) + len(alone)
	s.dealShards(func(name string, services []int) {
		add(Service, next, name, services)
		processes[len(processes)-1].Shard = true
		next++
	})
	for i := range c.ProcessesOfClients() {
		add(Client, i, ClientName(i), nil)
		for p, client := &processes[len(processes)-1], i; client < c.Clients; client += c.ProcessesOfClients() {
			p.Clients = append(p.Clients, client)
		}
	}
	return processes
}

func (p *Plan) resolve(f *Fault) {
	e := f.Event
	for i, process := range p.Processes {
		if slices.ContainsFunc(e.Target, process.standsFor) {
			f.Databases = append(f.Databases, i)
		}
		target := slices.ContainsFunc(e.Target, process.matches)
		switch e.Do {
		case SetNetwork:
			target = target || len(e.Target) == 0
		case SetLoad, Shift:
			target = process.Kind == Client
		case Slow:
			target = target && process.Kind == Service
		case Cut:
			if slices.ContainsFunc(e.From, process.matches) || len(e.From) == 0 && !target {
				f.From = append(f.From, i)
			}
		}
		if target {
			f.Targets = append(f.Targets, i)
		}
	}
}

func (p Process) matches(sel Selector) bool {
	switch {
	case sel.Kind == Zone:
		return sel.Index == p.Zone
	case sel.Kind == Replica:
		return p.Kind == Service && (sel.Index == All || sel.Index == p.Replica)
	case p.Spare:
		return sel.Kind == Spare && (sel.Index == All || sel.Index == p.Member)
	case sel.Kind != p.Kind:
		return false
	case sel.Index == All:
		return true
	case sel.Kind == Service:
		return slices.Contains(p.Services, sel.Index) || int(history.Service(p.Services[0]).Whole()) == sel.Index
	case sel.Kind == Client:
		return slices.Contains(p.Clients, sel.Index)
	}
	return sel.Index == p.Index
}

// standsFor reports whether the process is the first to use a database that the selector names.
func (p Process) standsFor(sel Selector) bool {
	return sel.Kind == Database && p.Replica == 0 && p.matches(Selector{Service, sel.Index})
}

// Kills reports whether any fault ends the process.
func (p *Plan) Kills(process int) bool {
	return slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.Event.Do.Kills() && f.Hits(process) })
}

// Hits reports whether the process is one of the fault's targets.
func (f *Fault) Hits(process int) bool {
	_, found := slices.BinarySearch(f.Targets, process)
	return found
}

// Drops reports whether the fault is a cut that stops what one process sends to another.
func (f *Fault) Drops(sender, receiver int) bool {
	across := func(target, far int) bool {
		_, found := slices.BinarySearch(f.From, far)
		return found && f.Hits(target)
	}
	return sender != receiver && (across(sender, receiver) || !f.Event.OneWay && across(receiver, sender))
}
