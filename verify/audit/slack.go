//go:build linux

package main

import (
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// spoil brings dead acceptors back, each with a disk that is bad in its way. Some ways need a snapshot.
func (r *rig) spoil(names, ways []string) {
	for i, name := range names {
		r.starter(ways[i])(name)
	}
}

// twoBadDisks has three acceptors of five decide, and then spoils two of their disks at once. Those two
// make a majority with one that never heard, or with both. The third good copy stays away.
func twoBadDisks(blackout bool) func(*rig) {
	return func(r *rig) {
		victims := r.shuffled(r.acceptors)[:2]
		for round, ways := range [][]string{{"old", "old"}, {"old", "empty"}, {"empty", "empty"}, {"flipped", "old"}} {
			others := slices.DeleteFunc(r.shuffled(r.acceptors), func(name string) bool { return slices.Contains(victims, name) })
			r.isolate(others[1:]...)
			r.sleep(1, 2)
			for _, name := range victims {
				r.snapshot(name)
			}
			r.sleep(2, 4)
			if blackout {
				r.kill(r.everybody()...)
			} else {
				r.kill(others[0], others[2], victims[0], victims[1])
			}
			r.mend()
			r.spoil(victims, ways)
			r.start(slices.Concat(others[1:2+round%2], r.users())...)
			r.sleep(8, 9)
			r.start(r.acceptors...)
			r.sleep(2, 3)
		}
	}
}

// nextBadDisk has a bare majority decide, and F of them come back with old disks. Five seconds after all
// are serving it spoils the disks of the rest of that majority, whatever status says.
func nextBadDisk(r *rig) {
	f := r.Acceptors / 2
	for _, way := range r.shuffled([]string{"empty", "old", "empty"}) {
		a := r.shuffled(r.acceptors)
		first, second, ignorant := a[:f], a[f:2*f], a[f+1:]
		r.isolate(ignorant...)
		r.sleep(0.5, 1)
		for _, name := range a[:2*f] {
			r.snapshot(name)
		}
		r.sleep(1, 2)
		r.kill(first...)
		r.mend()
		r.spoil(first, []string{"old", "old"})
		r.await("every acceptor to serve", func() bool { return r.everyAcceptor(func(view) bool { return true }) })
		time.Sleep(goodSpell)
		e := event{Kind: caughtUp, Since: now()}
		if !r.everyAcceptor(func(v view) bool { return v.MissingLists == 0 }) {
			e.Result = behind
		}
		r.record.add(e)
		r.kill(r.everybody()...)
		r.spoil(second, []string{way, way})
		r.start(r.everybody()...)
		r.awaitSlack()
		r.sleep(2, 3)
	}
}

// replacedReturns brings back a machine that was dead, and one that was paused, while they were replaced.
// Each would make a majority with the members that are left running, which nobody may then act on.
func replacedReturns(r *rig) {
	a := r.shuffled(r.acceptors)
	for i, hurt := range []func(...string){r.kill, r.pause} {
		name, oldName, oldProfile := a[i], a[i]+"-old", r.profiles[a[i]]
		hurt(name)
		old := r.rename(name, oldName)
		r.sleep(1, 2)
		r.replace(name)
		r.awaitSlack()
		r.kill(slices.Concat([]string{name}, a[2:2+r.mayBeDown()], r.clients[:1])...)
		r.start(r.clients[0])
		if old.exited() {
			old = r.spawn(oldName, true, exec.Command(r.binary, "serve", "--profile", oldProfile))
		}
		old.mayExit.Store(true)
		old.signal(syscall.SIGCONT)
		r.await("the replaced machine to stop", old.exited)
		r.sleep(2, 3)
		r.start(r.acceptors...)
		r.awaitSlack()
		r.sleep(5, 6)
	}
}

// rename files a process under another name, so that a new one can take its own.
func (r *rig) rename(name, to string) *process {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.processes[to] = r.processes[name]
	delete(r.processes, name)
	return r.processes[to]
}
