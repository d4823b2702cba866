package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// A phase is a stretch of a path.
type phase struct {
	name string
	took func(path) time.Duration
}

// The phases add up to the whole.
var (
	phases = []phase{
		{"to the first lock", func(p path) time.Duration { return p.firstLock.Sub(p.submit) }},
		{"to the last voter's lock", func(p path) time.Duration { return p.lock.Sub(p.firstLock) }},
		{"its sync and vote", func(p path) time.Duration { return p.vote.Sub(p.lock) }},
		{"to the answer", func(p path) time.Duration { return p.told.Sub(p.vote) }},
	}
	whole = phase{"in all", func(p path) time.Duration { return p.told.Sub(p.submit) }}
)

// spell is about as long as a slow booking.
const spell = 20 * time.Millisecond

func typical(paths []path) []path { return paths[len(paths)*45/100 : len(paths)*55/100+1] }
func slowest(paths []path) []path { return paths[len(paths)*99/100:] }

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func (ph phase) mean(paths []path) time.Duration {
	var sum time.Duration
	for _, p := range paths {
		sum += ph.took(p)
	}
	return sum / time.Duration(len(paths))
}

func printPhases(w io.Writer, paths []path) {
	fmt.Fprintln(w, "ms: p50 p90 p99 last | typical slowest-1%")
	for _, ph := range append(phases, whole) {
		times := make([]time.Duration, len(paths))
		for i, p := range paths {
			times[i] = ph.took(p)
		}
		slices.Sort(times)
		at := func(percent int) float64 { return ms(times[(len(times)-1)*percent/100]) }
		fmt.Fprintf(w, "%s: %.1f %.1f %.1f %.1f | %.1f %.1f\n",
			ph.name, at(50), at(90), at(99), at(100), ms(ph.mean(typical(paths))), ms(ph.mean(slowest(paths))))
	}
}

// printTail tells a stall of everything from a slow service, and from more work.
func printTail(w io.Writer, paths []path) {
	bySpell := func(p path) history.Time { return p.submit / history.Time(spell) }
	byService := func(p path) history.Service { return p.last }
	for i, some := range [][]path{paths, slowest(paths)} {
		parts := 0
		for _, p := range some {
			parts += p.parts
		}
		fmt.Fprintf(w, "%s: %.1f parts; half began in %d spells of %v, and waited last for %d services\n",
			[]string{"all", "slowest 1%"}[i], float64(parts)/float64(len(some)),
			holdHalf(some, bySpell), spell, holdHalf(some, byService))
	}
}

// holdHalf returns the fewest keys that half of the paths have.
func holdHalf[K comparable](paths []path, key func(path) K) (keys int) {
	counts := map[K]int{}
	for _, p := range paths {
		counts[key(p)]++
	}
	held := 0
	for _, n := range slices.Backward(slices.Sorted(maps.Values(counts))) {
		if 2*held < len(paths) {
			held, keys = held+n, keys+1
		}
	}
	return keys
}
