// Package sim is a deterministic simulator. It runs the real acceptor, log, link, encoding,
// client and participant on one goroutine, with seeded time, network, disks and stores.
//
// A seed draws a plan (plan.go) and then plays one or more rounds under load (run.go):
//
//  1. Faults overlap (faults.go, harm.go), and some are arranged (forgetting.go, closing.go). Groups
//     and machines may come and go (growth.go, replace.go), and a credential may be in hostile
//     hands (hostile.go).
//  2. Only a bare majority is healed, until it has decided what was pending.
//  3. Everything is healed until the bad disk has caught up, and another member's turn comes
//     (catchup.go). After the last round, all state must drain instead (drain.go).
//
// Every promise is checked throughout: P1 to P3 against the records that really reached the disks
// (oracle.go), and P4 against the faults in force (waits.go, talk.go). Seeds from
// [FirstStepsSeed] on add steps, results and keys (steps.go). Those from [FirstRestoreSeed] on
// harm a store in place of the acceptors' disks (restores.go), and those from [FirstRivalSeed] on
// have a second store ask for a name (rivals.go). Those from [FirstEmptyVolumesSeed] on begin
// as a cluster from the Helm chart does, and in those from [FirstLostWritesSeed] on every disk loses its last
// writes (lost_writes.go). Before those, from [FirstResumeSeed] on, acceptors are resumed from snapshots (resumes.go).
// From [FirstEvenSeed] on all of that comes again, in even groups (even.go), and from [FirstResizedSeed] on
// in a cluster that moves to groups of other sizes (resize.go). From [FirstLostZoneSeed] on, two disks of an even
// group lose their last writes (lost_zone.go). From [FirstSpareSeed] on, it gives seats to spares (spares.go).
// From [FirstRecordSeed] on, a store is restored beside late layouts, empty disks and regained seats (record.go).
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
	w := newWorld(seed, trace, nil)
	r.Violation = cmp.Or(w.attempt(w.run), w.attempt(w.sumUp))
	r.Seed, r.Fingerprint, r.Simulated, r.Counters = seed, w.fingerprint, w.now, w.counters
	return r
}

// attempt returns the promise that was broken while f ran, if any.
func (w *world) attempt(f func()) (broken *Violation) {
	defer func() {
		switch v := recover().(type) {
		case nil:
		case *Violation:
			broken = v
		default:
			broken = &Violation{w.now, "no panic", fmt.Sprintf("%v\n%s", v, debug.Stack())}
		}
	}()
	f()
	return nil
}

func (w *world) sumUp() {
	w.describe()
	for _, a := range w.acceptors {
		a.collectStats()
	}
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
