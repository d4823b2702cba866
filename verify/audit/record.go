//go:build linux

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// An event is one line of the record. Every process writes its own, on the machine's one
// monotonic clock. Something that took time began after Since and was over before At.
type event struct {
	At      time.Duration
	Since   time.Duration `json:",omitempty"`
	Kind    kind
	Node    string            `json:",omitempty"`
	Peer    string            `json:",omitempty"`
	Group   int               `json:",omitempty"`
	Tx      string            `json:",omitempty"`
	Work    string            `json:",omitempty"`
	Ops     map[string]string `json:",omitempty"` // payloads, by service
	Result  string            `json:",omitempty"`
	Cause   string            `json:",omitempty"`
	Service string            `json:",omitempty"` // the one that an answer blames, or a transaction's first
	Text    string            `json:",omitempty"`
	Starved *starvation       `json:",omitempty"`
	Wait    time.Duration     `json:",omitempty"` // how long the caller was willing to wait
	Sleeps  time.Duration     `json:",omitempty"` // in the function of a library's run
	Count   int               `json:",omitempty"`
	Left    int               `json:",omitempty"`

	Booking  string   `json:",omitempty"`
	Call     string   `json:",omitempty"` // names one call of Run, Exec or BeginWithResults
	Runs     []string `json:",omitempty"` // the results that the client has been given
	Callees  []string `json:",omitempty"` // the services that have work, and not just the key
	Repeated bool     `json:",omitempty"`
	Keyed    bool     `json:",omitempty"` // the call had an idempotency key
	Readable bool     `json:",omitempty"` // the call promises that every service has applied its part
}

type kind string

const (
	// From clients.
	begun    kind = "begun"     // Tx was minted for Work, with Ops
	told     kind = "told"      // Submit returned Result
	lookedUp kind = "looked-up" // Lookup returned Result
	served   kind = "served"    // one of the vandal's lookups was answered
	returned kind = "returned"  // Run, Exec or Await returned Result, with the id Tx
	read     kind = "read"      // and the client then found Count entries for one run in Service's ledger
	awaited  kind = "awaited"   // after the run, Await returned Result for Node's part alone

	// About the libraries.
	called   kind = "called"    // Peer's application made the call Work for Booking, which returned Result
	resolved kind = "resolved"  // a lookup of Tx, by Peer's application or the inspector, returned Result
	lockSeen kind = "lock-seen" // Node's database had the transaction Text from Since until At
	ran      kind = "ran"       // a row of Node's ledger, after the run

	// From participants. Each serves one service, and bears its name.
	asked    kind = "asked"     // Prepare was called with the payload Text
	locked   kind = "locked"    // Prepare took a lock
	hung     kind = "hung"      // Prepare took a lock, and will not return for a long time
	found    kind = "found"     // Recover returned, and had found Tx held
	vetoed   kind = "vetoed"    // Recover returned, and had vetoed Tx
	unvetoed kind = "unvetoed"  // a Recover failed, so there may be no veto
	restored kind = "restored"  // the store held Tx when it was opened
	synced   kind = "synced"    // Sync returned
	voted    kind = "voted"     // a vote of Result is about to be sent
	learned  kind = "learned"   // the participant is about to act on the outcome Result
	released kind = "released"  // Commit or Abort returned
	lostPart kind = "lost-part" // Commit returned ErrLost
	opened   kind = "opened"    // the process Peer began Work in its store
	closed   kind = "closed"    // Work has been discarded, or is about to be prepared

	meddled kind = "meddled" // a process of another cluster gave the part Text the outcome Result

	// About joined calls.
	halted    kind = "halted"    // the run Text is one that may not commit, in the way that Cause names
	replayed  kind = "replayed"  // a used ticket was sent to Service again, and got the status Count
	added     kind = "added"     // the run Text is about to add its event
	published kind = "published" // the broker has that event, with the key Work and the id Call

	// About pauses, shards and TCP.
	stoodStill kind = "stood-still"  // the command of the pause Work of Callees ran from Since; it is confirmed if it held, and refused if it should have
	copied     kind = "copied"       // in the pause Work, Node's ledger had the transactions and bookings Runs, and it held the parts Callees
	workDue    kind = "work-due"     // something must have committed since Since, with Service if that is set
	stillOnTCP kind = "still-on-tcp" // Count sessions had not gone back to UDP
	wasSplit   kind = "was-split"    // the service became its first shard
	repaired   kind = "repaired"     // shard repair ran from Since, for Node
	rowFound   kind = "row-found"    // the shard Node has the customer Work's count Left, or charge number Count, which Peer made

	// From the stores, after the run.
	applied   kind = "applied" // one entry of a ledger, with the payload Text
	stillHeld kind = "still-held"
	booked    kind = "booked"  // an entry for Booking, with the run Text
	counted   kind = "counted" // the sailing Text has sold Count slots, and has Left

	// From the rig.
	joined     kind = "joined"      // Node is an acceptor of Group
	retired    kind = "retired"     // Node's group has handed over
	down       kind = "down"        // Node was killed or paused
	up         kind = "up"          // Node was started or resumed
	cut        kind = "cut"         // what Node sends to Peer is lost
	mended     kind = "mended"      // and no longer
	stuck      kind = "stuck"       // Node's Prepare hangs, or it takes no new work
	unstuck    kind = "unstuck"     // and no longer
	booted     kind = "booted"      // a new process has taken Node's place
	diskLost   kind = "disk-lost"   // Node came back with a disk that is Text
	keysHeld   kind = "keys-held"   // after the last `keelwright lost`, Node still takes no new key
	storeLost  kind = "store-lost"  // Node's store has gone back to how it was at Since
	storeDown  kind = "store-down"  // Node's database has been down since before Since, and its process has run on
	turnedAway kind = "turned-away" // a process of the service Node stopped, and asked for an operator's word
	admitted   kind = "admitted"    // and the operator has given it
	caughtUp   kind = "caught-up"   // the documents allow the next bad disk
	drained    kind = "drained"     // Node, a service, was asked to stop at Since, and has
	forced     kind = "forced"      // force gave Tx the outcome Result, or was refused
	revoked    kind = "revoked"     // Node's credential has been shut out
	broke      kind = "broke"       // something failed that a document says will not
	slowSync   kind = "slow-sync"   // the rig's own fsync took long
	slowWake   kind = "slow-wake"   // its own timer came late
	sampled    kind = "sampled"     // how starved the processes were since the last sample
	flooded    kind = "flooded"     // Node was told to submit thousands at once
	direct     kind = "direct"      // status showed Count outcomes accepted on the four-hop path
	reached    kind = "reached"     // the metrics showed what Text names
	allOld     kind = "all-old"     // every acceptor has lost its last writes
	warned     kind = "warned"      // Node's log has a warning or an error about the transaction Text
	unsafe     kind = "unsafe"      // Node's database has not synced its commits since Since
	diverted   kind = "diverted"    // one group of two has been without a majority since Since
	jumped     kind = "jumped"      // Node's clocks moved
	leaked     kind = "leaked"      // Text says what was found where
	noted      kind = "noted"
)

// Results, as the documents name them.
const (
	committed  = "committed"
	aborted    = "aborted"
	refused    = "refused"
	invalid    = "invalid"
	unknown    = "unknown"
	expired    = "expired"
	prepared   = "prepared"
	unapplied  = "unapplied"
	confirmed  = "confirmed"
	unanswered = "unanswered" // by an application
	behind     = "behind"     // status showed missing lists
)

const (
	everyone = "*"       // either end of a cut
	network  = "network" // the proxy itself, which is down when the machine does not run it
)

func now() time.Duration {
	var ts unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts))
	return time.Duration(ts.Nano())
}

// must is for failures of the audit's own footing, after which no verdict would mean anything.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// A recorder makes one write for each event, so that killing its process loses none.
type recorder struct {
	node string
	file *os.File
}

func newRecorder(dir, node string) *recorder {
	f, err := os.CreateTemp(filepath.Join(dir, "record"), node+"-*.jsonl")
	must(err)
	return &recorder{node, f}
}

func (r *recorder) add(e event) {
	e.Node = cmp.Or(e.Node, r.node)
	e.At = cmp.Or(e.At, now())
	line, err := json.Marshal(e)
	must(err)
	_, err = r.file.Write(append(line, '\n'))
	must(err)
}

// readRecord merges what the processes of one run wrote, in order of time. Growing so large a slice
// can stall the whole process, so one that runs a proxy must use scanRecord.
func readRecord(dir string) (events []event, err error) {
	err = scanRecord(dir, func(e event) { events = append(events, e) })
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.At, b.At) })
	return events, err
}

// scanRecord visits every event, in no particular order.
func scanRecord(dir string, each func(event)) error { return bookmark{}.readOn(dir, each) }

// A bookmark says how many bytes of each of a record's files have been read.
type bookmark map[string]int64

// readOn visits the events that have been written since it last did.
func (b bookmark) readOn(dir string, each func(event)) error {
	names, err := filepath.Glob(filepath.Join(dir, "record", "*.jsonl"))
	for _, name := range names {
		end, err2 := readLinesFrom(name, b[name], each)
		b[name], err = end, errors.Join(err, err2)
	}
	return err
}

// readLines decodes a file of JSON lines, but for a last one that a kill cut short.
func readLines[T any](name string, each func(T)) error {
	_, err := readLinesFrom(name, 0, each)
	return err
}

// readLinesFrom begins at an offset, and returns the one after the last whole line.
func readLinesFrom[T any](name string, at int64, each func(T)) (int64, error) {
	f, err := os.Open(name)
	if err != nil {
		return at, err
	}
	defer f.Close()
	if _, err := f.Seek(at, io.SeekStart); err != nil {
		return at, err
	}
	for r := bufio.NewReader(f); ; {
		line, err := r.ReadBytes('\n')
		if err == io.EOF {
			return at, nil
		}
		var v T
		if err == nil {
			err = json.Unmarshal(line, &v)
		}
		if err != nil {
			return at, fmt.Errorf("%s: %w", name, err)
		}
		at += int64(len(line))
		each(v)
	}
}
