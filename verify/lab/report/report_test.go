package report

import (
	"bytes"
	"cmp"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/lab/history"
)

const origin = history.Time(time.Hour)

func at(ms int) history.Time { return origin.Add(time.Duration(ms) * time.Millisecond) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A forgery is a made-up run, with one client and a process for each service.
type forgery struct {
	run      history.Run
	events   map[string][]history.Event
	bookings uint64
}

func newForgery(seconds int) *forgery {
	f := &forgery{events: map[string][]history.Event{}}
	f.run = history.Run{Name: "forged", Start: at(0), End: at(1000 * seconds), Drained: at(1000*seconds + 6000)}
	f.run.Processes = []history.Process{{Name: "a0", Role: history.RoleAcceptor}, {Name: "c", Role: history.RoleClient}}
	for s := range history.Service(8) {
		f.run.Processes = append(f.run.Processes, history.Process{Name: s.String(), Role: history.RoleService, Services: []history.Service{s}})
	}
	return f
}

func (f *forgery) add(process string, e history.Event) {
	f.events[process] = append(f.events[process], e)
}

// arrive adds a booking that never ends.
func (f *forgery) arrive(ms int, traits history.Traits, services ...history.Service) {
	f.bookings++
	f.add("c", history.Event{At: at(ms), Kind: history.Arrive, Booking: f.bookings, Traits: traits, Services: services})
}

// book adds a booking of one transaction, which holds its locks for all of its wait.
func (f *forgery) book(ms, wait int, result history.Result, traits history.Traits, services ...history.Service) keelwright.ID {
	f.arrive(ms, traits, services...)
	sum := sha512.Sum512(fmt.Append(nil, f.bookings))
	tx := keelwright.ID(sum[:])
	start, end, outcome := at(ms), at(ms+wait), history.Aborted
	if result == history.ResultCommitted {
		outcome = history.Committed
	}
	f.add("c", history.Event{At: start, Kind: history.Submit, Tx: tx, Traits: traits, Services: services})
	for _, s := range services {
		f.add(s.String(), history.Event{At: start + 1, Kind: history.Lock, Tx: tx, Service: s})
		f.add(s.String(), history.Event{At: start + 1, Kind: history.Vote, Tx: tx, Service: s, Prepared: true})
		f.add(s.String(), history.Event{At: end, Kind: history.Learn, Tx: tx, Service: s, Outcome: outcome})
		f.add(s.String(), history.Event{At: end + 1, Kind: history.Release, Tx: tx, Service: s})
		if outcome == history.Committed {
			f.add("lab", history.Event{At: f.run.Drained, Kind: history.Final, Tx: tx, Service: s, Applied: 1})
		}
	}
	f.add("c", history.Event{At: end, Kind: history.Told, Tx: tx, Outcome: outcome})
	f.add("c", history.Event{At: end, Kind: history.End, Booking: f.bookings, Result: result})
	return tx
}

func (f *forgery) ballots(tx keelwright.ID, n int) {
	for range n {
		f.add("a0", history.Event{At: at(0), Kind: history.Ballot, Tx: tx})
	}
}

func (f *forgery) record(t testing.TB) (live string) {
	live = t.TempDir()
	for process, events := range f.events {
		slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
		must(t, history.Forge(live, process, 1, events))
	}
	return live
}

func read(t *testing.T, dir, name string) []byte {
	text, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	return text
}

func TestFigures(t *testing.T) {
	f := newForgery(3)
	f.run.Faults = []history.Fault{{Do: "slow", Start: at(1000), End: at(2000), Targets: []string{"s7"}}}
	f.run.Counters = history.Counters{Packets: 6080, InnerPackets: 1520, Bytes: 304_000, AcceptorSyncs: 152, ServiceSyncs: 608, ContextSwitches: 912,
		AcceptorCPU: 304 * 50 * time.Microsecond, TotalCPU: 304 * time.Millisecond}
	f.run.Samples = []history.Sample{{At: at(500), RSSBytes: 20e6, DiskBytes: 64e6}, {At: at(1500), RSSBytes: 30e6, DiskBytes: 60e6}}
	f.run.Machine.DiskStalls = []time.Duration{time.Millisecond, 80 * time.Millisecond}
	f.book(-500, 400, history.ResultTimeout, 0, 0) // warm-up
	for ms := 0; ms < 3000; ms += 10 {
		f.book(ms, 2, history.ResultCommitted, 0, 0, 1)
	}
	f.ballots(f.book(100, 40, history.ResultDeclined, history.DrawnNo|history.Hot, 2), 9)
	f.ballots(f.book(1100, 800, history.ResultCommitted, history.Hot, 7), 1)
	f.ballots(f.book(1200, 50, history.ResultConflict, history.Hot, 6, 7), 2)
	f.arrive(1300, history.Hot, 7)

	dir := t.TempDir()
	_, err := Finish(dir, f.record(t), &f.run)
	must(t, err)
	text := read(t, dir, jsonFile)
	var got map[string]json.RawMessage
	must(t, json.Unmarshal(text, &got))
	for key, want := range map[string]string{
		"violations": `[]`, "transactions": `304`,
		"offered": `304`, "committed": `301`, "declined": `1`, "failed": `2`,
		"failed_by":           `{"refused":0,"conflict":1,"timeout":0,"unknown":1}`,
		"wait_ms":             `{"p50":2,"p99":40.031,"p999":null,"max":null}`,
		"bystander_wait_ms":   `{"p50":2,"p99":2,"p999":40,"max":40}`,
		"cold_wait_ms":        `{"p50":2,"p99":2,"p999":2,"max":2}`,
		"lock_ms":             `{"p50":2,"p99":2,"p999":50,"max":50}`,
		"worst_second_p99_ms": `2`, "longest_gap_ms": `10`, "peak_in_doubt": `2`, "settle_ms": `800`,
		"ballots":         `{"max":2,"mean":1.5,"transactions":2}`,
		"per_booking":     `{"packets":20,"outer_packets":15,"bytes":1000,"acceptor_syncs":0.5,"service_syncs":2,"context_switches":3,"acceptor_cpu_us":50,"total_cpu_us":1000}`,
		"acceptor_rss_mb": `30`, "acceptor_disk_mb": `64`,
		"seconds": `[` +
			`{"offered":101,"committed":100,"failed":0,"told_committed":100,"p50_ms":2,"p99_ms":2,"bystander_p99_ms":2,"in_doubt":2,"acceptor_rss_mb":20,"acceptor_disk_mb":64,"disk_stall_ms":1},` +
			`{"offered":103,"committed":101,"failed":2,"told_committed":101,"p50_ms":2,"p99_ms":null,"bystander_p99_ms":2,"in_doubt":2,"acceptor_rss_mb":30,"acceptor_disk_mb":60,"disk_stall_ms":80},` +
			`{"offered":100,"committed":100,"failed":0,"told_committed":100,"p50_ms":2,"p99_ms":2,"bystander_p99_ms":2,"in_doubt":1,"acceptor_rss_mb":30,"acceptor_disk_mb":60,"disk_stall_ms":0}]`,
	} {
		if value := strings.Join(strings.Fields(string(got[key])), ""); value != want {
			t.Errorf("%s is %s; want %s", key, value, want)
		}
	}

	page := read(t, dir, htmlFile)
	if !bytes.Contains(page, []byte("<svg")) || !bytes.Contains(page, []byte("slow s7")) {
		t.Error("the page has no timeline with the fault on it")
	}
	_, err = Check(dir)
	must(t, err)
	if again := read(t, dir, jsonFile); !bytes.Equal(again, text) {
		t.Errorf("checking again gave\n%s\nwant\n%s", again, text)
	}
}

func TestNoCommitsIsOneLongGap(t *testing.T) {
	f := newForgery(2)
	f.arrive(0, 0, 1)
	r, err := Finish(t.TempDir(), f.record(t), &f.run)
	must(t, err)
	if r.LongestGap != 2000 || r.Wait.P50 != infinite || r.WorstSecondP99 != infinite {
		t.Errorf("got\n%s", r.Summary())
	}
}

func TestSampleKeepsTheEarliestViolations(t *testing.T) {
	const bookings, broken = 2000, 3 * maxViolations
	f := newForgery(2)
	var want []keelwright.ID
	for ms := range bookings {
		tx := f.book(ms, 2, history.ResultCommitted, 0, 0)
		if ms < broken {
			f.add("c", history.Event{At: at(3000), Kind: history.Lookup, Tx: tx, Outcome: history.Aborted})
			want = append(want, tx)
		}
	}
	dir := t.TempDir()
	whole, err := finish(dir, f.record(t), &f.run, bookings-1)
	must(t, err)
	again, err := Check(dir)
	must(t, err)

	if whole.ViolationsTotal != broken || again.Transactions > bookings/10 || again.Offered != bookings {
		t.Errorf("the whole run gave\n%sand its sample\n%s", whole.Summary(), again.Summary())
	}
	for _, r := range []*Report{whole, again} {
		if !slices.EqualFunc(r.Violations, want[:maxViolations], func(v Violation, tx keelwright.ID) bool {
			return v.Tx == tx && v.Promise == "P2" && len(v.Events) == 8
		}) {
			t.Errorf("the violations are not the earliest %d, each with its 8 events:\n%s", maxViolations, r.Summary())
		}
	}
	if !bytes.Contains(read(t, dir, htmlFile), []byte(want[0].String())) {
		t.Error("the page does not show the first violation")
	}
}
