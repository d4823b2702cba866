package protocol

import "time"

// An operator can pause services; see package ops/pause. Version 5 has these messages as JSON, so rename no field.
type (
	// A PauseOrder begins, renews or ends a pause at one acceptor.
	PauseOrder struct {
		Tag      uint64 `json:"-"` // comes back in the report. It is 0 or odd, as a call's is
		ID       uint64
		Serial   uint64 // rises from 1 with each order, since they may overtake each other
		Services []string
		Hold     bool
	}

	// A PauseReport answers one.
	PauseReport struct {
		Tag uint64 `json:"-"`
		PauseStamp
		UnderWay int      // the services' transactions that the acceptor is coordinating
		Stores   []string // the names under which they are served, which are several if they have shards
		Gone     []string // those of them that have been revoked, or that the acceptor has never met
		Layout   Layout
	}

	// A PauseStamp stays the same for as long as an acceptor keeps a pause, and accepts no commit for its services.
	PauseStamp struct {
		Began   uint64 // drawn at random when the pause began there
		Commits uint64
	}

	// A PauseNotice tells a client of all the paused services that it may address.
	PauseNotice struct {
		Version  uint64
		Services []string
	}
)

const (
	// PauseLease is how long a pause outlasts its last order.
	PauseLease = 5 * time.Second

	// PauseNoticeInterval is how often a notice is repeated while a pause lasts.
	PauseNoticeInterval = 400 * time.Millisecond
)

// WhyPaused refuses a transaction of a paused service.
func WhyPaused(service string) Why {
	return Why{Cause: Paused, Service: service, Reason: "an operator has paused the service"}
}

func (PauseOrder) message()  {}
func (PauseReport) message() {}
func (PauseNotice) message() {}
