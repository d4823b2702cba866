package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/verify/virtual"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// A world is everything in one run. Nothing in it may depend on the order of a map.
type world struct {
	plan
	dice
	now      time.Duration
	events   virtual.Events
	trace    io.Writer
	counters Counters
	marked   markSet

	processes []*process
	groups    []*group
	acceptors []*acceptor // of all groups
	stores    []*store
	clients   []*client
	services  []string
	backups   []backup // of the first store
	rival     *rival

	network
	oracle
	operator
	hostility
	lostWrites
	lostZone
	spares
	heldShares map[reflect.Type]float64 // of each kind of message; see contention.go
	round      int
	faults     []*fault
	loading    bool // clients begin transactions
	healing    bool // a majority has been spared
	chaos      bool // faults are drawn
}

// A group is 2F+1 acceptors.
type group struct {
	id            protocol.GroupID
	members       []*acceptor
	successor     *group // once any member knows that the group has retired
	switchedOff   bool
	switchedOffAt time.Duration
	owedAtTheEnd  map[waitKey]time.Duration // since when it had owed each wait an outcome, at that moment

	disksLostAtTheEnd map[protocol.SeriesID]int // since each series opened

	victim        *acceptor     // the member whose disk the faults aim at
	fellowVictims []*acceptor   // the F-1 others whose disks may be harmed too
	apartAt       time.Duration // when its status last showed a member away

	onListAccepted func(*acceptor, protocol.Close2a) // a fault that lies in wait, if any
}

func (g *group) majority() int { return len(g.members)/2 + 1 }

// newWorld draws a plan and builds it. A test may adjust the plan first.
func newWorld(seed uint64, trace io.Writer, adjust func(*plan)) *world {
	w := &world{dice: dice{rand.New(rand.NewPCG(seed, 0x6b65656c))}, trace: trace, counters: Counters{}, marked: knownBugs, oracle: newOracle()}
	w.plan = drawPlan(w.dice)
	if seed >= FirstRecordSeed {
		seed = (seed - FirstRecordSeed) % FirstStepsSeed
		w.withThinRecords(w.dice)
	} else if seed >= FirstSpareSeed {
		seed = (seed - FirstSpareSeed) % FirstRestoreSeed
		w.withSpares(w.dice)
	} else if seed >= FirstLostZoneSeed {
		seed = (seed - FirstLostZoneSeed) % FirstStepsSeed
		w.withLostZone(w.dice)
	} else if seed >= FirstResizedSeed {
		seed -= FirstResizedSeed
		w.withOtherSizes(w.dice)
	} else if seed >= FirstEvenSeed {
		w.size, seed = w.size+1, seed-FirstEvenSeed
		if w.chance(0.3) {
			w.size = 6
		}
	}
	w.uncounted, w.private = seed%4 == 3, seed%4 == 2
	if seed >= FirstLostWritesSeed {
		w.withLostWrites()
	} else if seed >= FirstResumeSeed {
		w.resumes, w.manyWipes = true, false
	} else if seed >= FirstEmptyVolumesSeed {
		w.emptyVolumes = true
	} else if seed >= FirstRivalSeed {
		w.withClaims(w.dice)
	} else if seed >= FirstRestoreSeed {
		w.withRestores()
	} else if seed >= FirstStepsSeed {
		w.stepsPlan = drawStepsPlan(w.dice)
	}
	if adjust != nil {
		adjust(&w.plan)
	}
	w.logf("plan %+v", w.plan)
	for range w.storeCount {
		w.addStore()
	}
	w.addHostiles()
	if w.rivals {
		w.addRival()
	}
	for range w.groupCount {
		w.addGroup()
	}
	for range w.clientCount {
		w.addClient()
	}
	w.saved = map[*acceptor]protocol.Layout{}
	if w.spareAfter > 0 {
		w.addSpares()
	} else if seed%replacesEvery == 0 && !w.manyWipes && !w.restores && !w.losesWrites && !w.losesAZone {
		w.planReplacement()
	}
	w.wire()
	return w
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) after(d time.Duration, f func()) { w.events.Push(w.now+d, f) }

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for w.events.Next() <= end {
		w.now = w.events.Next()
		w.events.Pop()()
	}
	w.now = end
}

// dice is the one source of chance.
type dice struct{ rand *rand.Rand }

func (d dice) chance(p float64) bool { return d.rand.Float64() < p }

// between is uniform in the logarithm, so that every order of magnitude gets its turn.
func (d dice) between(lo, hi time.Duration) time.Duration {
	return time.Duration(float64(lo) * math.Pow(float64(hi)/float64(lo), d.rand.Float64()))
}

func (d dice) around(mean time.Duration) time.Duration {
	return time.Duration(d.rand.ExpFloat64() * float64(mean))
}

// Read implements [io.Reader].
func (d dice) Read(b []byte) (int, error) {
	for i := range b {
		b[i] = byte(d.rand.Uint32())
	}
	return len(b), nil
}

func pick[T any](d dice, choices ...T) T { return choices[d.rand.IntN(len(choices))] }

func shuffled[T any](d dice, all []T) []T {
	mixed := make([]T, len(all))
	for i, from := range d.rand.Perm(len(all)) {
		mixed[i] = all[from]
	}
	return mixed
}
