package history

import "github.com/keelwright/keelwright"

// A Sighting is what an event of kind [Step] says. Those about work or a key have a made-up id of
// their own in place of a transaction's, so that they are read together.
type Sighting uint8

// The sightings.
const (
	Opened     Sighting = iota // of work: a step has been granted its lock
	Closed                     // of work: it has been discarded, or is being prepared
	Worked                     // of a part: its lock was granted Number nanoseconds before its Lock event
	Saw                        // of a part: the client was given the result Number
	Kept                       // of a part: its store has applied the run of the handler that returned Number
	Applied                    // of a transaction: the client was told that every service has applied it
	Keyed                      // of a key: a client or a store says that the transaction which Number stands for committed under it
	Miscounted                 // of a service with shards: Number of its keys have been lost or doubled
)

var sightingNames = [...]string{"opened", "closed", "worked", "saw", "kept", "applied", "keyed", "miscounted"}

// Step records something that only bookings with steps, results or keys have.
func (r *Recorder) Step(what Sighting, id keelwright.ID, s Service, number uint64) {
	r.record(&Event{Kind: Step, Sighting: what, Tx: id, Service: s, Number: number})
}

// OfTransaction reports whether events that share an id are a transaction's, and not those of work or a key.
func OfTransaction(events []Event) bool {
	e := &events[0]
	return e.Kind != Step || e.Sighting != Opened && e.Sighting != Closed && e.Sighting != Keyed && e.Sighting != Miscounted
}
