// Package history records what clients and participants saw during a lab run, and reads it back.
//
// Each life of a process writes one recording, through a shared mapping, so that an event is in
// the kernel's hands when the call returns and survives SIGKILL. A recording is a file of blocks
// that can each be read alone:
//
//	block   used:u32 record... padding    used is in host order, and counts from the start of the block
//	record  kind:4 value:4 | delay:uvarint | fields
//
// The delay is the time since the block's previous record, or since the clock's origin. The
// fields, in this order and where the kind has them:
//
//	tx        distance back to the id's bytes in this block:uvarint, or 0 and the 36 bytes
//	service   uvarint
//	number    uvarint
//	booking   uvarint
//	lateness  varint
//	services  count:uvarint service:uvarint...
//
// A record exists once used covers it, so a death in mid-write leaves no torn record.
package history

import (
	"math"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/keelwright/keelwright"
)

// A Time is nanoseconds on CLOCK_MONOTONIC, which all processes of a machine share.
type Time int64

// Never is later than any event.
const Never Time = math.MaxInt64

// The time package hides the clock's origin, and clock_gettime through a system call would cost
// more than the rest of recording an event.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64

// Now reads the clock.
func Now() Time { return Time(nanotime()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// A Service is a service's number, hottest first.
type Service uint16

// An Outcome is what a client was told or a participant learned.
type Outcome uint8

// The outcomes. The first four convert from [keelwright.Outcome].
const (
	Unknown   = Outcome(keelwright.Unknown)
	Committed = Outcome(keelwright.Committed)
	Aborted   = Outcome(keelwright.Aborted)
	Expired   = Outcome(keelwright.Expired)
	Refused   = Expired + 1
)

func (o Outcome) String() string {
	return [...]string{"unknown", "committed", "aborted", "expired", "refused"}[o]
}

// A Result is how a booking ended, after all its retries.
type Result uint8

// The results. All but the first two are failures.
const (
	ResultCommitted Result = iota
	ResultDeclined         // by the "no" that the load drew for it
	ResultRefused
	ResultConflict
	ResultTimeout // any other abort
	ResultUnknown
)

// Traits are what the load drew for a booking.
type Traits uint8

// The traits.
const (
	Hot     Traits = 1 << iota // it touches one of the 100 hottest (service, key) pairs
	DrawnNo                    // one of its participants will decline
)

// A Kind is a kind of event. The [Recorder] method of the same name says when each happens.
type Kind uint8

// The kinds.
const (
	Submit Kind = iota + 1
	Told
	Lookup
	Lock
	Recover
	Vote
	Learn
	Release
	Final
	Ballot
	Arrive
	End
	Step
)

// Public reports whether the kind is something that a client or participant saw of a transaction.
// The others only feed figures: ballots come from acceptors, and bookings have no id.
func (k Kind) Public() bool { return k <= Final || k == Step }

// OfService reports whether events of the kind are about one service's part.
func (k Kind) OfService() bool { return k >= Lock && k <= Final }

// An Event is one thing that a process saw. Only the fields that suit its Kind are set.
type Event struct {
	At        Time
	Kind      Kind
	Recording *Recording
	Tx        keelwright.ID // all but Arrive and End
	Service   Service       // Lock, Recover, Vote, Learn, Release, Final
	Services  []Service     // Submit, Arrive
	Booking   uint64        // Submit, Arrive, End; numbered from 1 in each recording
	Traits    Traits        // Submit, Arrive
	Lateness  time.Duration // Arrive: how long after its scheduled arrival
	Result    Result        // End
	Outcome   Outcome       // Told, Lookup, Learn
	Prepared  bool          // Vote
	Applied   int           // Final
	Held      bool          // Final
	Sighting  Sighting      // Step, which also has a Service
	Number    uint64        // Step
}
