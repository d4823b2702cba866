// Package scenario reads the lab's scenario files, and turns one into a [Plan]: the processes to
// start and the faults to give them, with everything that depends on the seed already drawn.
package scenario

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/keelwright/keelwright/internal/config/stricttoml"
)

// WarmUp is how long the load runs before the measured window. Event times count from its end.
const WarmUp = 2 * time.Second

// A Scenario is a cluster, the load on it, and what goes wrong.
type Scenario struct {
	Name     string   `toml:"name" json:"name"`
	Seed     int64    `toml:"seed" json:"seed"`
	Duration Duration `toml:"duration" json:"duration"`
	Cluster  Cluster  `toml:"cluster" json:"cluster"`
	Load     Load     `toml:"load" json:"load"`
	Network  Network  `toml:"network" json:"network"`
	Events   []Event  `toml:"event,omitempty" json:"events,omitempty"`
}

// Cluster is the system under test and its size.
type Cluster struct {
	System    string   `toml:"system" json:"system"`
	Acceptors int      `toml:"acceptors" json:"acceptors"`
	Groups    int      `toml:"groups" json:"groups"`
	Retention Duration `toml:"retention" json:"retention"`
	Services  int      `toml:"services" json:"services"`
	Replicas  int      `toml:"replicas" json:"replicas"`
	Shards    int      `toml:"shards" json:"shards"`
	Store     string   `toml:"store" json:"store"`
	// QueueStatements has PostgreSQL's handler use postgres.Queue, which saves a round trip. In one run at 3,200
	// bookings a second the p99 was 44 ms, against 66. It is off because only a handler that needs no result can
	// do that. Set it to measure such a handler. See journal/sql-rate.md.
	QueueStatements bool `toml:"queue_statements,omitempty" json:"queue_statements,omitempty"`
	// OneServer puts all the stores on one database server, to show how they crowd each other. It gains no speed:
	// 3.8% of 2,000 bookings a second failed. It is off because each service owns its data, and a shared server
	// cannot be given faults. Set it to measure a shared server. See journal/sql-round-trips.md.
	OneServer        bool     `toml:"one_server,omitempty" json:"one_server,omitempty"`
	Disk             string   `toml:"disk" json:"disk"`
	SyncTime         Duration `toml:"sync_time" json:"sync_time"`
	ServiceProcesses int      `toml:"service_processes" json:"service_processes"`
	Clients          int      `toml:"clients" json:"clients"`
	Zones            int      `toml:"zones" json:"zones"`

	// Spares wait for a seat in each group. SpareAfter is how long that is silent first; 0 leaves the product's default.
	Spares     int      `toml:"spares" json:"spares,omitempty"`
	SpareAfter Duration `toml:"spare_after" json:"spare_after,omitzero"`

	// ClientProcesses is how many processes the clients share. 0 gives each its own.
	ClientProcesses int `toml:"client_processes" json:"client_processes,omitempty"`
	// OwnSockets gives each service a credential, a socket and sessions of its own, though it shares a process and a store.
	// It gains no speed, and is off because a real process has one socket. Set it to load the acceptors with more
	// endpoints than a machine has room for processes. See journal/lab-runner.md.
	OwnSockets bool `toml:"own_sockets" json:"own_sockets,omitempty"`
	// ShowsParts has the embedded store count failovers, so that its parts are listed and looked for as a SQL store's
	// are. It only costs. Set it to measure that cost with no database; see journal/the-coordinator-lists.md.
	ShowsParts bool `toml:"shows_parts" json:"shows_parts,omitempty"`
	// Procs is the GOMAXPROCS of services and clients, as a container's CPU limit would set it. 0 leaves Go's default.
	Procs int `toml:"procs" json:"procs,omitempty"`

	// TCPRTOMin is TCP's least retransmission timeout, for 2pc-etcd. 0 leaves the kernel's 200 ms.
	TCPRTOMin Duration `toml:"tcp_rto_min" json:"tcp_rto_min,omitzero"`
}

// Load describes the bookings.
type Load struct {
	Rate         float64  `toml:"rate" json:"rate"`
	Arrivals     string   `toml:"arrivals" json:"arrivals"`
	Participants []int    `toml:"participants" json:"participants"` // the least and the most
	ServiceSkew  float64  `toml:"service_skew" json:"service_skew"`
	Keys         int      `toml:"keys" json:"keys"`
	KeySkew      float64  `toml:"key_skew" json:"key_skew"`
	Locking      string   `toml:"locking" json:"locking"`
	PayloadBytes int      `toml:"payload_bytes" json:"payload_bytes"`
	VoteNo       float64  `toml:"vote_no" json:"vote_no"`
	Work         Duration `toml:"work" json:"work"`
	// Groups are the only ones in which clients begin bookings, unless there are none.
	Groups []int `toml:"groups,omitempty" json:"groups,omitempty"`

	Style string  `toml:"style" json:"style"`
	Call  string  `toml:"call" json:"call"`
	Keyed float64 `toml:"keyed" json:"keyed"` // the share of bookings that have an idempotency key
	// ReadYourWrites gives the rule "read-your-writes" something to check. It is 0 because those bookings wait
	// longer, which was not measured by itself. Raise it to test that promise. See journal/steps.md.
	ReadYourWrites float64 `toml:"read_your_writes" json:"read_your_writes"` // and that wait until they are applied
}

// The styles of booking.
const (
	Batch   = "batch"   // submitted whole
	Results = "results" // the same, and each service returns a result
	Steps   = "steps"   // one service after another, each payload made from the last one's result
)

// The calls that submit a booking of the style Batch.
const (
	CallCommit = "commit" // on a goroutine that waits for it
	CallGo     = "go"     // with a callback
)

// Network describes one direction of a link.
type Network struct {
	Loss      float64  `toml:"loss" json:"loss"`
	LossBurst float64  `toml:"loss_burst" json:"loss_burst"`
	LossSlot  Duration `toml:"loss_slot" json:"loss_slot"`
	Duplicate float64  `toml:"duplicate" json:"duplicate"`
	Reorder   float64  `toml:"reorder" json:"reorder"`
	Delay     Duration `toml:"delay" json:"delay"`
	Jitter    Duration `toml:"jitter" json:"jitter"`
	ZoneDelay Duration `toml:"zone_delay" json:"zone_delay"`
	UDP       bool     `toml:"udp" json:"udp"`
}

// A Duration is a [time.Duration] written as text, such as "1.5s". It is a struct so that a bare
// number, which has no unit, cannot be decoded into it.
type Duration struct{ time.Duration }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Default returns the scenario that an empty file describes.
func Default() *Scenario {
	return &Scenario{
		Name: "example", Seed: 1, Duration: Duration{time.Minute},
		Cluster: Cluster{
			System: "keelwright", Acceptors: 3, Groups: 1, Retention: Duration{time.Hour}, Services: 400,
			Replicas: 1, Shards: 1, Store: "embedded", Disk: "shared", SyncTime: Duration{200 * time.Microsecond},
			ServiceProcesses: 16, Clients: 8, Zones: 1,
		},
		Load: Load{
			Rate: 30000, Arrivals: "poisson", Participants: []int{2, 8}, ServiceSkew: 0.9,
			Keys: 100000, KeySkew: 0.99, Locking: "escrow", PayloadBytes: 64, VoteNo: 0.01, Style: Batch,
			Call: CallCommit,
		},
		Network: Network{LossBurst: 1, UDP: true},
	}
}

// ReadFile is [Parse] on the contents of a file.
func ReadFile(path string, overrides ...string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, overrides...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads a scenario, applies overrides such as "load.rate=3000", and validates the result.
func Parse(text []byte, overrides ...string) (*Scenario, error) {
	s := Default()
	if err := decode(string(text), s); err != nil {
		return nil, err
	}
	for _, o := range overrides {
		if err := s.override(o); err != nil {
			return nil, fmt.Errorf("setting %s: %w", o, err)
		}
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// TOML returns the scenario as a file, with every default written out.
func (s *Scenario) TOML() ([]byte, error) { return toml.Marshal(s) }

// override takes the value as TOML if it is that, and otherwise as a string, which spares the
// user from getting quotes past the shell.
func (s *Scenario) override(assignment string) error {
	key, value, ok := strings.Cut(assignment, "=")
	if !ok {
		return errors.New("want key=value")
	}
	if toml.Unmarshal([]byte("v = "+value), new(map[string]any)) != nil {
		value = strconv.Quote(value)
	}
	return decode(key+" = "+value, s)
}

func decode(text string, into *Scenario) error { return stricttoml.Decode([]byte(text), into) }
