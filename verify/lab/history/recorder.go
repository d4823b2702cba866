package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/spare"
)

const extension = ".events"

func fileName(process string, start Time) string {
	return fmt.Sprintf("%s@%d%s", process, start, extension)
}

// A Recorder writes the recording of one life of one process. It is safe for concurrent use,
// and stamps each event with the time of the call.
//
// It panics if the file cannot grow: a history with a hole in it would prove nothing.
type Recorder struct {
	bookings atomic.Uint64

	mu     sync.Mutex
	closed bool
	enc    encoder

	file  *os.File
	spare chan mapping // the next block, already faulted in
	full  chan []byte  // blocks to unmap; each asks for another spare
}

type mapping struct {
	block []byte
	err   error
}

// Create starts a recording in dir, for the process of that name in [Run.Processes]. A restarted
// process calls it again with the same name. The directory should be in memory, such as under
// /dev/shm, or writing it back would disturb the syncs that the run measures.
func Create(dir, process string) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, fileName(process, Now())), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	first := mapBlock(file, 0)
	if first.err != nil {
		return nil, errors.Join(first.err, file.Close())
	}
	r := &Recorder{file: file, spare: make(chan mapping, 1), full: make(chan []byte, 1)}
	r.enc.reset(first.block)
	go r.supply()
	return r, nil
}

// supply keeps page faults and unmapping off the paths whose latency the run measures.
func (r *Recorder) supply() {
	defer close(r.spare)
	for n := int64(1); ; n++ {
		r.spare <- mapBlock(r.file, n)
		block, ok := <-r.full
		if !ok {
			return
		}
		unmap(block)
	}
}

func mapBlock(file *os.File, n int64) mapping {
	// Allocating first turns a full disk into an error rather than a SIGBUS.
	if err := allocate(file, n*blockBytes, blockBytes); err != nil {
		return mapping{err: fmt.Errorf("growing %s: %w", file.Name(), err)}
	}
	block, err := unix.Mmap(int(file.Fd()), n*blockBytes, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|mapPopulate)
	return mapping{block, os.NewSyscallError("mmap", err)}
}

// unmap can fail only for memory that Mmap did not return.
func unmap(block []byte) { _ = unix.Munmap(block[:cap(block)]) }

// Close ends the recording. Later events are dropped.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return nil
	}
	r.closed = true
	close(r.full)
	for m := range r.spare {
		unmap(m.block)
	}
	unmap(r.enc.block)
	return r.file.Close()
}

// record reads the clock under the lock, so that a recording is in order of time.
func (r *Recorder) record(e *Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return
	}
	e.At = Now()
	if e.Kind == Arrive {
		e.Lateness += e.At.Sub(0) // Arrive left it at minus the scheduled time
	}
	if !r.enc.fits(e) {
		next := <-r.spare
		if next.err != nil {
			panic(next.err)
		}
		r.full <- r.enc.block
		r.enc.reset(next.block)
	}
	r.enc.append(e)
	atomic.StoreUint32((*uint32)(unsafe.Pointer(&r.enc.block[0])), uint32(len(r.enc.block)))
}

// A Booking ties together the transactions that try one piece of work.
type Booking struct {
	number   uint64
	traits   Traits
	services []Service
}

// At returns the booking as one of its transactions has it: with the shards that were asked.
func (b Booking) At(services []Service) Booking {
	b.services = services
	return b
}

// Arrive records that the client takes up a booking that was due at the scheduled time. From
// here on it counts as offered, and as unknown unless End follows. The Booking keeps services.
func (r *Recorder) Arrive(scheduled Time, services []Service, traits Traits) Booking {
	b := Booking{r.bookings.Add(1), traits, services}
	r.record(&Event{Kind: Arrive, Booking: b.number, Traits: traits, Services: services, Lateness: -scheduled.Sub(0)})
	return b
}

// End records how a booking ended.
func (r *Recorder) End(b Booking, result Result) {
	r.record(&Event{Kind: End, Booking: b.number, Result: result})
}

// Submit records a transaction of the booking, before it is sent.
func (r *Recorder) Submit(b Booking, tx keelwright.ID) {
	r.record(&Event{Kind: Submit, Tx: tx, Booking: b.number, Traits: b.traits, Services: b.services})
}

// Told records the answer to a submit.
func (r *Recorder) Told(tx keelwright.ID, outcome Outcome) {
	r.record(&Event{Kind: Told, Tx: tx, Outcome: outcome})
}

// Lookup records the answer to a status query.
func (r *Recorder) Lookup(tx keelwright.ID, outcome Outcome) {
	r.record(&Event{Kind: Lookup, Tx: tx, Outcome: outcome})
}

// Lock records that the service granted the transaction its lock. Release must follow, also when
// the prepare then fails, unless the process dies first.
func (r *Recorder) Lock(tx keelwright.ID, s Service) {
	r.record(&Event{Kind: Lock, Tx: tx, Service: s})
}

// Recover records that a starting process found the part held in its store. It is the only way to
// tell a lock that a crash took away from one that outlived it.
func (r *Recorder) Recover(tx keelwright.ID, s Service) {
	r.record(&Event{Kind: Recover, Tx: tx, Service: s})
}

// Vote records a vote, before it is sent.
func (r *Recorder) Vote(tx keelwright.ID, s Service, prepared bool) {
	r.record(&Event{Kind: Vote, Tx: tx, Service: s, Prepared: prepared})
}

// Learn records the outcome that a participant learned, before it acts on it.
func (r *Recorder) Learn(tx keelwright.ID, s Service, outcome Outcome) {
	r.record(&Event{Kind: Learn, Tx: tx, Service: s, Outcome: outcome})
}

// Release records that the service no longer holds the transaction's lock.
func (r *Recorder) Release(tx keelwright.ID, s Service) {
	r.record(&Event{Kind: Release, Tx: tx, Service: s})
}

// Final records what the service's store says of a transaction after the drain. Any process may
// record it, under any name. If a part has several Final events, their applied counts add up.
func (r *Recorder) Final(tx keelwright.ID, s Service, applied int, held bool) {
	r.record(&Event{Kind: Final, Tx: tx, Service: s, Applied: applied, Held: held})
}

// Ballot records that an acceptor began a ballot above 0. It feeds a figure, and never a check.
func (r *Recorder) Ballot(tx keelwright.ID) { r.record(&Event{Kind: Ballot, Tx: tx}) }

// ListHot implements [spare.HotLister].
func (r *Recorder) ListHot(s *spare.HotSet) {
	if !r.mu.TryLock() {
		return
	}
	defer r.mu.Unlock()
	spare.HotFields(s, r, &r.enc.seen)
	spare.HotStart(s, r.enc.block)
	spare.HotEnd(s, r.enc.block)
}
