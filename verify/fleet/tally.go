//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A tally is what happened in one phase.
type tally struct {
	began, length time.Duration
	acceptors     int
	took          map[goal]time.Duration

	waits       []time.Duration // of the bookings that committed
	failed      map[protocol.Cause]int
	longestLock time.Duration

	commits []int // in each second
	begunAt [protocol.MaxMembers]int

	packets      int
	outerPackets int                  // those that are not between acceptors
	messages     map[reflect.Type]int // to and from acceptors

	// The work of the acceptors' links, as modelled.
	links       [protocol.MaxMembers]time.Duration
	longestTurn time.Duration

	// The state machines' work, if it is timed.
	machines    [protocol.MaxMembers]time.Duration
	ticks       map[[2]int]time.Duration // the longest of each member in each second
	checkpoints []time.Duration
}

func (t *tally) reset(now time.Duration) {
	*t = tally{began: now, took: map[goal]time.Duration{}, failed: map[protocol.Cause]int{}, messages: map[reflect.Type]int{}, ticks: map[[2]int]time.Duration{}}
}

func (w *world) measure(phase func()) tally {
	w.tally.reset(w.now)
	phase()
	w.tally.length, w.tally.acceptors = w.now-w.tally.began, w.acceptors
	return *w.tally
}

func (t *tally) noteTick(now time.Duration, m protocol.Member, took time.Duration) {
	key := [2]int{int((now - t.began) / time.Second), int(m)}
	t.ticks[key] = max(t.ticks[key], took)
}

func (t *tally) noteCommit(now, wait time.Duration, begunAt protocol.Member) {
	second := int((now - t.began) / time.Second)
	for len(t.commits) <= second {
		t.commits = append(t.commits, 0)
	}
	t.commits[second]++
	t.begunAt[begunAt]++
	t.waits = append(t.waits, wait)
}

func quantile(all []time.Duration, q float64) time.Duration {
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[int(q*float64(len(all)-1))].Round(10 * us)
}

func (t tally) String() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, "  "+format+"\n", args...) }
	fmt.Fprintln(&b, t.length)
	for _, g := range slices.Sorted(maps.Keys(t.took)) {
		line("%s after %v", g, t.took[g])
	}
	if n := len(t.waits); n > 0 {
		line("%d bookings committed, with a p50 of %v and a p99 of %v; failed, by cause: %v; longest lock %v",
			n, quantile(t.waits, 0.5), quantile(t.waits, 0.99), t.failed, t.longestLock.Round(ms))
		var each []time.Duration
		for _, worked := range t.machines[:t.acceptors] {
			each = append(each, worked/time.Duration(n))
		}
		line("commits in each second: %v; by the acceptor at which they began: %v", t.commits, t.begunAt[:t.acceptors])
		line("a booking: %.1f packets, of which %.1f outer, and %v of the state machines",
			float64(t.packets)/float64(n), float64(t.outerPackets)/float64(n), each)
	}
	seconds, ticks := t.length.Seconds()*float64(t.acceptors), slices.Collect(maps.Values(t.ticks))
	line("the busiest acceptor: %.3f cores for its link, whose longest turn took %v, and %.3f for its state machine",
		slices.Max(t.links[:]).Seconds()/t.length.Seconds(), t.longestTurn, slices.Max(t.machines[:]).Seconds()/t.length.Seconds())
	line("a second's longest tick: %v at the median and %v at most; a part of a checkpoint: %v and %v",
		quantile(ticks, 0.5), quantile(ticks, 1), quantile(t.checkpoints, 0.5), quantile(t.checkpoints, 1))
	var rates []string
	for _, kind := range slices.SortedFunc(maps.Keys(t.messages), func(x, y reflect.Type) int { return cmp.Compare(t.messages[y], t.messages[x]) }) {
		rates = append(rates, fmt.Sprintf("%s %.0f", kind.Name(), float64(t.messages[kind])/seconds))
	}
	line("its commonest messages, a second: %s", strings.Join(rates[:min(len(rates), 24)], ", "))
	return b.String()
}
