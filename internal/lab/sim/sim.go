// Package sim is a deterministic simulator. It runs the real acceptor, log, link, encoding,
// client and participant on one goroutine, with seeded time, network, disks and stores.
//
// A seed draws a plan (plan.go) and then goes through up to three acts (run.go):
//
//  1. Load, under overlapping faults (faults.go, harm.go, closing.go), while groups and machines
//     may come and go (growth.go, replace.go).
//  2. Only a majority and the participants are healed, and P4 is demanded.
//  3. Everything is healed, and all state must drain (drain.go).
//
// P1 to P3 are checked throughout, against the records that really reached the disks (oracle.go).
package sim

import (
	"cmp"
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

// A Result is what one seed showed.
type Result struct {
	Seed uint64
	// Violation is the first broken promise, or nil.
	Violation *Violation
	// Fingerprint sums up every packet and when it was sent. Equal seeds give equal ones.
	Fingerprint uint32
	Simulated   time.Duration
	Counters    Counters
}

// A Violation is a broken promise.
type Violation struct {
	At      time.Duration
	Promise string
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Promise, v.At, v.Detail) }

// Run simulates one seed. If trace is not nil, it is sent every fault, message and outcome.
func Run(seed uint64, trace io.Writer) (r Result) {
	w := newWorld(seed, trace)
	defer func() {
		switch v := recover().(type) {
		case nil:
		case *Violation:
			r.Violation = v
		default:
			r.Violation = &Violation{w.now, "no panic", fmt.Sprintf("%v\n%s", v, debug.Stack())}
		}
		w.describe()
		for _, a := range w.acceptors {
			a.collectStats()
		}
		r.Seed, r.Fingerprint, r.Simulated, r.Counters = seed, w.fingerprint, w.now, w.counters
	}()
	w.run()
	return r
}

// violate ends the run.
func (w *world) violate(promise, format string, args ...any) {
	panic(&Violation{w.now, promise, fmt.Sprintf(format, args...)})
}

// must ends the run if the simulator's own files cannot be used.
func must(errs ...error) {
	if err := cmp.Or(errs...); err != nil {
		panic(err)
	}
}
