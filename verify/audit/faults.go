//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"
)

// sleep lets the load run for a random number of seconds between two bounds.
func (r *rig) sleep(least, most float64) {
	r.wait(time.Duration((least + r.random.Float64()*(most-least)) * float64(time.Second)))
}

func (r *rig) shuffled(names []string) []string {
	names = slices.Clone(names)
	r.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (r *rig) anyOf(names []string) string { return names[r.random.IntN(len(names))] }

func (r *rig) kill(names ...string) {
	since := now()
	for _, name := range names {
		r.processes[name].mayExit.Store(true)
		r.processes[name].signal(syscall.SIGKILL)
	}
	for _, name := range names {
		<-r.processes[name].done
		r.record.add(event{Kind: down, Node: name, Since: since})
	}
}

func (r *rig) pause(names ...string) {
	for _, name := range names {
		since := now()
		r.processes[name].freeze()
		r.record.add(event{Kind: down, Node: name, Since: since})
	}
}

func (r *rig) resume(names ...string) {
	for _, name := range names {
		r.tell(name, syscall.SIGCONT, up)
	}
}

// jam makes every Prepare of a service hang, whatever its context says, until unjam.
func (r *rig) jam(service string)   { r.tell(service, syscall.SIGUSR1, stuck) }
func (r *rig) unjam(service string) { r.tell(service, syscall.SIGUSR2, unstuck) }

// drain asks a service to stop, and calls meanwhile. Until it has gone it counts as able to talk.
func (r *rig) drain(service string, meanwhile func()) {
	since := now()
	r.processes[service].mayExit.Store(true)
	r.tell(service, syscall.SIGTERM, stuck)
	meanwhile()
	r.reap(service, patience)
	end := r.processes[service].ended
	for _, k := range []kind{down, unstuck} {
		r.record.add(event{Kind: k, Node: service, Since: end, At: end})
	}
	r.record.add(event{Kind: drained, Node: service, Since: since, At: end})
}

// flood makes a client submit thousands of transactions at once.
func (r *rig) flood(client string) { r.tell(client, syscall.SIGUSR1, flooded) }

// hang makes a client send each service a transaction whose handler hangs with its key locked.
func (r *rig) hang(client string) { r.tell(client, syscall.SIGUSR2, noted) }

func (r *rig) tell(name string, s syscall.Signal, k kind) {
	since := now()
	r.processes[name].signal(s)
	r.record.add(event{Kind: k, Node: name, Since: since})
}

// cut loses what one node sends to another. Either may be everyone.
func (r *rig) cut(from, to string) {
	since := now()
	r.proxy.setCut(from, to, true)
	r.cuts = append(r.cuts, fault{cut, from, to})
	r.record.add(event{Kind: cut, Node: from, Peer: to, Since: since})
}

func (r *rig) isolate(names ...string) {
	for _, name := range names {
		r.cut(name, everyone)
		r.cut(everyone, name)
	}
}

func (r *rig) split(side, other []string) {
	for _, a := range side {
		for _, b := range other {
			r.cut(a, b)
			r.cut(b, a)
		}
	}
}

// mend ends every cut.
func (r *rig) mend() {
	for _, f := range r.cuts {
		since := now()
		r.proxy.setCut(f.node, f.peer, false)
		r.record.add(event{Kind: mended, Node: f.node, Peer: f.peer, Since: since})
	}
	r.cuts = nil
}
