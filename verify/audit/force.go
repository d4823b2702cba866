//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A lockBook is what the record has shown of locks so far. It is kept, since reading it all again takes many seconds.
type lockBook struct {
	read            bookmark
	locks, releases map[lockedPart]time.Duration
	boots           map[string]time.Duration
	known           map[string]string
}

type lockedPart struct{ tx, service string }

// held asks the services what they have held for a while, and gives for each such transaction the
// outcome that the runbook has the operator force.
func (r *rig) held(atLeast time.Duration) map[string]string {
	if r.book == nil {
		r.book = &lockBook{bookmark{}, map[lockedPart]time.Duration{}, map[lockedPart]time.Duration{}, map[string]time.Duration{}, map[string]string{}}
	}
	b, before := r.book, now()-atLeast
	must(b.read.readOn(r.dir, func(e event) {
		switch p := (lockedPart{e.Tx, e.Node}); e.Kind {
		case locked, restored:
			b.locks[p] = max(b.locks[p], e.At)
		case booted: // which frees a lock that was never synced
			b.boots[e.Node] = max(b.boots[e.Node], e.At)
		case released:
			b.releases[p] = max(b.releases[p], e.At)
		}
		if e.Result == committed && e.Kind != learned {
			b.known[e.Tx] = committed
		}
	}))
	held := map[string]string{}
	for p, since := range b.locks {
		if max(b.releases[p], b.boots[p.service]) < since && since <= before {
			held[p.tx] = cmp.Or(b.known[p.tx], aborted)
		}
	}
	return held
}

func (r *rig) force(tx, outcome string) (done bool) {
	e := event{Kind: forced, Tx: tx, Since: now(), Result: outcome}
	flag := map[string]string{committed: "--commit", aborted: "--abort"}[outcome]
	if _, err := r.run("force", tx, flag, "--profile", "cluster/admin.toml", "--timeout", "1s"); err != nil {
		e.Result, e.Text = refused, err.Error()
	}
	r.record.add(e)
	return e.Result != refused
}

// forceWhatIsHeld follows the runbook, until no part has been held for longer than P4 allows.
func (r *rig) forceWhatIsHeld() {
	r.await("force to release every lock", func() bool {
		held := r.held(goodSpell)
		for tx, outcome := range held {
			r.force(tx, outcome)
		}
		return len(held) == 0
	})
}

// forceTooSoon is an operator who reaches for force when a few transactions are merely slow.
func (r *rig) forceTooSoon() {
	held := r.held(100 * time.Millisecond)
	for _, tx := range slices.Sorted(maps.Keys(held))[:min(3, len(held))] {
		r.force(tx, held[tx])
	}
}

// lostMajority tries force at each step on the way to losing a majority of the disks, and then
// follows the runbook. The disk that is left has not heard of the last commits. Since the services
// can then still decide what they hold, it goes on to lose every disk.
func lostMajority(r *rig) {
	a, service := r.shuffled(r.acceptors), r.anyOf(r.services())
	whileSlow := func(hurt func()) {
		r.jam(service)
		r.sleep(0.3, 0.5)
		hurt()
		r.forceTooSoon()
		r.unjam(service)
	}
	whileSlow(func() {})
	r.sleep(2, 3)
	whileSlow(func() { r.kill(a[1], a[2]) })
	r.startEmpty(a[1])
	r.sleep(2, 3)
	r.forceTooSoon()
	r.start(a[2])
	r.forceTooSoon()
	r.awaitSlack()

	for _, lost := range []int{2, 3} {
		a = r.shuffled(a)
		r.isolate(a[lost:]...)
		r.sleep(2, 3)
		r.jam(service)
		r.sleep(0.2, 0.3)
		r.cut(everyone, service) // it votes, and does not hear the outcomes
		r.unjam(service)
		r.sleep(0.2, 0.3)
		r.kill(a[:lost]...)
		r.mend()
		for _, name := range a[:lost] {
			r.startEmpty(name)
		}
		r.sleep(7, 8)
		r.forceWhatIsHeld()

		whileSlow(func() {}) // later transactions have a quorum again
		r.kill(r.anyOf(a))
		r.sleep(7, 8)
		r.start(a...)
	}
}

// forceAndRetire loses every disk, and forces outcomes while one service that holds parts is away. The group then
// retires, and a second operator gives its successor the opposite orders, which must be refused.
func forceAndRetire(r *rig) {
	old, s := slices.Clone(r.acceptors), r.shuffled(r.services())
	r.jam(s[1])
	r.sleep(0.2, 0.3)
	r.cut(everyone, s[0]) // it has voted, and does not hear the outcomes
	r.unjam(s[1])
	r.sleep(0.2, 0.3)
	r.kill(append(old, s[0])...)
	r.mend()
	for _, name := range old {
		r.startEmpty(name)
	}
	r.sleep(7, 8)
	orders := r.held(goodSpell)
	ids := slices.Sorted(maps.Keys(orders))
	for _, tx := range ids {
		r.await("force to take its order", func() bool { return r.force(tx, orders[tx]) })
	}
	r.addGroup(1, func([]string) {})
	r.retire(0, old, func() {})
	r.start(s[0])
	r.sleep(1, 2)
	for _, tx := range ids {
		r.force(tx, map[string]string{committed: aborted, aborted: committed}[orders[tx]])
	}
	r.forceWhatIsHeld()
}
