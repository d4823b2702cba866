package report

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// The kinds of disk that a report's figures can come from.
const (
	RealDisk     = "real"
	ModelledDisk = "modelled"
)

// A Report is report.json. Every promise held if Violations is empty.
type Report struct {
	Name string `json:"name"`
	Seed int64  `json:"seed"`
	Disk string `json:"disk"` // RealDisk or ModelledDisk

	Violations      []Violation `json:"violations"` // at most maxViolations
	ViolationsTotal int         `json:"violations_total"`
	Transactions    int         `json:"transactions"` // checked; the warm-up's and retries included
	LookedUp        int         `json:"looked_up"`    // of those, the ones for which a lookup was answered
	Unsettled       int         `json:"unsettled"`    // still pending at the end, rightly or not

	Offered   int      `json:"offered"` // the sum of the next three
	Committed int      `json:"committed"`
	Declined  int      `json:"declined"`
	Failed    int      `json:"failed"`
	FailedBy  FailedBy `json:"failed_by"`

	Wait           Percentiles `json:"wait_ms"`
	BystanderWait  Percentiles `json:"bystander_wait_ms"`   // of bookings none of whose services was under a fault
	ColdWait       Percentiles `json:"cold_wait_ms"`        // of bookings that avoid the 100 hottest (service, key) pairs
	Lock           Percentiles `json:"lock_ms"`             // from grant to release, in services under no fault meanwhile
	WorstSecondP99 Millis      `json:"worst_second_p99_ms"` // the highest p99 of any second's bystanders
	LongestGap     Millis      `json:"longest_gap_ms"`      // the longest time in which no bystander was told committed
	PeakInDoubt    int         `json:"peak_in_doubt"`       // the most transactions that held a lock at once, in services under no fault
	Settle         Millis      `json:"settle_ms"`           // the longest that any transaction was pending under P4's condition
	Healed         Millis      `json:"healed_ms"`           // from when a spare was due until it served and no earlier series was open: 0 if none was, null if the run ended first
	CatchUp        Millis      `json:"catch_up_ms"`         // from a zone's return until no list is missing: at least 1,000, 0 if none returned, null if the run ended first
	FrozenLocks    int         `json:"frozen_locks"`        // held for over 5 s by a service under no fault that could talk to a majority; violations in an even group
	Ballots        Ballots     `json:"ballots"`             // above 0, less those of closings and of bookings with a drawn "no"
	PerBooking     PerBooking  `json:"per_booking"`
	AcceptorRSS    float64     `json:"acceptor_rss_mb"`  // the most that any acceptor used, in millions of bytes
	AcceptorDisk   float64     `json:"acceptor_disk_mb"` // likewise
	Machine        Machine     `json:"machine"`

	ByAcceptor []Acceptor            `json:"by_acceptor"`
	Machines   []history.MachineLoad `json:"machines,omitempty"` // if there were several

	Faults   []Fault  `json:"faults"`
	Seconds  []Second `json:"seconds"`
	Scenario any      `json:"scenario"`
}

// A Violation is a broken promise, with the events of the transaction that broke it.
type Violation struct {
	check.Violation
	Tx     keelwright.ID     `json:"tx"`
	Events []json.RawMessage `json:"events"`
}

// FailedBy splits the failed bookings by cause.
type FailedBy struct {
	Refused  int `json:"refused"`
	Conflict int `json:"conflict"`
	Timeout  int `json:"timeout"` // every other abort
	Unknown  int `json:"unknown"`
}

// Percentiles summarise a distribution of times. Those of an empty one are zero.
type Percentiles struct {
	P50  Millis `json:"p50"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p999"`
	Max  Millis `json:"max"`
}

// Ballots counts the ballots above 0, over the transactions that needed any.
type Ballots struct {
	Max          int     `json:"max"`
	Mean         float64 `json:"mean"`
	Transactions int     `json:"transactions"`
}

// PerBooking is the cost of the measured time, divided by the bookings offered in it.
type PerBooking struct {
	Packets         float64 `json:"packets"`       // that all processes sent, lost ones included
	OuterPackets    float64 `json:"outer_packets"` // those that were not between two acceptors
	Bytes           float64 `json:"bytes"`
	AcceptorSyncs   float64 `json:"acceptor_syncs"`
	ServiceSyncs    float64 `json:"service_syncs"`
	ContextSwitches float64 `json:"context_switches"` // of all threads but etcd's
	AcceptorCPU     float64 `json:"acceptor_cpu_us"`
	TotalCPU        float64 `json:"total_cpu_us"` // database servers included
}

// Machine says what the figures should be read against.
type Machine struct {
	Cores         int         `json:"cores"`
	Procs         int         `json:"procs,omitempty"` // the GOMAXPROCS of services and clients, if the scenario set it
	Stolen        float64     `json:"stolen"`          // the share of the cores' time that the hosts of virtual machines took
	RoundTrip     Millis      `json:"round_trip_ms"`
	Sync          Millis      `json:"sync_ms"` // of the real disk
	ModelledSync  Millis      `json:"modelled_sync_ms,omitempty"`
	DiskStall     Millis      `json:"disk_stall_ms"`     // the slowest sync of a probe of the real disk; it explains a bad second, and excuses nothing
	GeneratorLate Percentiles `json:"generator_late_ms"` // if high, the machine was too small for the scenario
}

// A Fault is timed in seconds since the measurement began. One that was never undone ends with the drain.
type Fault struct {
	Do      string   `json:"do"`
	Targets []string `json:"targets,omitempty"`
	Start   float64  `json:"start_s"`
	End     float64  `json:"end_s"`
}

// A Second describes the bookings scheduled in one second, and the system during it.
type Second struct {
	Offered       int     `json:"offered"`
	Committed     int     `json:"committed"`
	Failed        int     `json:"failed"`
	ToldCommitted int     `json:"told_committed"` // in this second, whenever they were scheduled
	P50           Millis  `json:"p50_ms"`
	P99           Millis  `json:"p99_ms"`
	BystanderP99  Millis  `json:"bystander_p99_ms"`
	InDoubt       int     `json:"in_doubt"` // at its peak
	AcceptorRSS   float64 `json:"acceptor_rss_mb"`
	AcceptorDisk  float64 `json:"acceptor_disk_mb"`
	DiskStall     Millis  `json:"disk_stall_ms"`
}

// Millis is a time in milliseconds. The wait of a failed booking is infinite, which is null in JSON.
type Millis float64

var infinite = Millis(math.Inf(1))

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// MarshalJSON implements [json.Marshaler].
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == infinite {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements [json.Unmarshaler].
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = infinite // which null leaves as it is
	return json.Unmarshal(text, (*float64)(m))
}

func (m Millis) String() string {
	switch {
	case m == infinite:
		return "∞"
	case m >= 100:
		return strconv.FormatFloat(float64(m), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v ms", p.P50, p.P99, p.P999, p.Max)
}

// A row is a line of the summary, on a terminal or a page.
type row struct{ Label, Text string }

func (r *Report) rows() []row {
	f, cost, m := r.FailedBy, r.PerBooking, r.Machine
	return []row{
		{"bookings", fmt.Sprintf("%d offered: %d committed, %d declined, %d failed (%.4f%%)",
			r.Offered, r.Committed, r.Declined, r.Failed, 100*ratio(float64(r.Failed), r.Offered))},
		{"failed by", fmt.Sprintf("%d refused, %d conflict, %d timeout, %d unknown", f.Refused, f.Conflict, f.Timeout, f.Unknown)},
		{"wait", r.Wait.String()},
		{"cold wait", r.ColdWait.String()},
		{"bystanders", fmt.Sprintf("%v; worst second's p99 %v ms, longest gap %v ms", r.BystanderWait, r.WorstSecondP99, r.LongestGap)},
		{"locks", fmt.Sprintf("%v; at most %d transactions in doubt; %d frozen", r.Lock, r.PeakInDoubt, r.FrozenLocks)},
		{"settling", fmt.Sprintf("%v ms at most; %d transactions unsettled at the end", r.Settle, r.Unsettled)},
		{"ballots", fmt.Sprintf("mean %.2f, max %d, over %d transactions", r.Ballots.Mean, r.Ballots.Max, r.Ballots.Transactions)},
		{"per booking", fmt.Sprintf("%.1f packets, %.0f bytes, %.3f acceptor syncs, %.3f service syncs, %.1f context switches, %.0f µs of acceptor CPU, %.0f µs in all",
			cost.Packets, cost.Bytes, cost.AcceptorSyncs, cost.ServiceSyncs, cost.ContextSwitches, cost.AcceptorCPU, cost.TotalCPU)},
		{"acceptor", fmt.Sprintf("at most %.0f MB of memory and %.0f MB of disk", r.AcceptorRSS, r.AcceptorDisk)},
		{"machine", fmt.Sprintf("%d cores, %.1f%% stolen, round trip %v ms; load late by %v", m.Cores, 100*m.Stolen, m.RoundTrip, m.GeneratorLate)},
		{"real disk", fmt.Sprintf("sync %v ms before the run, and at worst %v ms during it", m.Sync, m.DiskStall)},
	}
}

// Caveat goes before the figures wherever they are shown. It is empty if the disk was real and no CPU limit was set.
func (r *Report) Caveat() string {
	var caveats []string
	if r.Disk == ModelledDisk {
		caveats = append(caveats, fmt.Sprintf("These figures are modelled: each process had its files in memory, and a sync took %v ms. On the real disk, when idle, it took %v ms.",
			r.Machine.ModelledSync, r.Machine.Sync))
	}
	if r.Machine.Procs > 0 {
		caveats = append(caveats, fmt.Sprintf("Services and clients ran with GOMAXPROCS=%d, as under a CPU limit.", r.Machine.Procs))
	}
	return strings.Join(caveats, " ")
}

func (r *Report) verdict() string {
	if r.ViolationsTotal > 0 {
		return fmt.Sprintf("PROMISES BROKEN: %d violations in %d transactions", r.ViolationsTotal, r.Transactions)
	}
	return fmt.Sprintf("every promise held in %d transactions, of which %d were looked up", r.Transactions, r.LookedUp)
}

// Summary returns a few lines for a terminal.
func (r *Report) Summary() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s, seed %d: %s\n", r.Name, r.Seed, r.verdict())
	if caveat := r.Caveat(); caveat != "" {
		fmt.Fprintf(&b, "  %s\n", caveat)
	}
	for _, row := range r.rows() {
		fmt.Fprintf(&b, "  %-12s %s\n", row.Label, row.Text)
	}
	for _, v := range r.Violations[:min(len(r.Violations), 5)] {
		fmt.Fprintf(&b, "  %s %s in %v: %s\n", v.Promise, v.Name, v.Tx, v.Detail)
	}
	return b.String()
}

func ratio(total float64, n int) float64 {
	if n == 0 {
		return 0
	}
	return total / float64(n)
}
