package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/report"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

func TestMain(m *testing.M) {
	child.Main()
	// Or the race detector sleeps for a second as each child exits. On separate machines, the
	// clients' second would come out of the fixed time that is left for the lookups.
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// small returns a scenario that a laptop can carry under the race detector.
func small(t *testing.T, duration, events string, overrides ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(fmt.Sprintf(`duration = %q
		event = [%s]
		cluster = {services = 6, service_processes = 2, clients = 2}
		load = {rate = 100, arrivals = "uniform", participants = [2, 3], vote_no = 0.1}
		network = {loss = 0.05}`, duration, events)), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// mustHold runs a scenario in which every promise must hold, and returns its directory too.
func mustHold(t *testing.T, s *scenario.Scenario) (*report.Report, string) {
	t.Helper()
	out := t.TempDir()
	r, err := Run(t.Context(), s, Options{Out: out})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 || r.Committed == 0 {
		// A failure that depends on timing may never come again, so its history outlives the test.
		kept := filepath.Join(os.TempDir(), fmt.Sprint("keelwright-failed-run-", history.Now()))
		if err := os.CopyFS(kept, os.DirFS(out)); err != nil {
			t.Error(err)
		}
		t.Fatalf("%s\nthe run is kept in %s", r.Summary(), kept)
	}
	return r, out
}

func TestClientsThatShareProcessesOfferTheWholeLoad(t *testing.T) {
	t.Parallel()
	s := small(t, "1s", "", "cluster.clients=5", "cluster.client_processes=2", "cluster.procs=2")
	if processes := s.Plan().Processes; !slices.Equal(processes[len(processes)-1].Clients, []int{1, 3}) {
		t.Errorf("the clients were dealt as %+v", processes)
	}
	if r, _ := mustHold(t, s); r.Offered != 100 || !strings.Contains(r.Summary(), "GOMAXPROCS=2") {
		t.Errorf("want 100 bookings, and a word about the limit:\n%s", r.Summary())
	}
}

func TestServicesWithSocketsOfTheirOwnSurviveAKill(t *testing.T) {
	t.Parallel()
	mustHold(t, small(t, "2s", `{at = "500ms", for = "100ms", do = "kill", target = ["service:all"]}`, "cluster.own_sockets=true"))
}

func TestBookingsWithCallbacksHoldThroughDeaths(t *testing.T) {
	t.Parallel()
	const faults = `
		{at = "0.3s", for = "0.3s", do = "kill", target = ["acceptor:0"]},
		{at = "0.8s", for = "0.2s", do = "power-loss", target = ["service:0"]},
		{at = "1.2s", do = "load", locking = "exclusive"}`
	mustHold(t, small(t, "2s", faults, "load.call=go"))
}

func TestARunRecordsEverything(t *testing.T) {
	t.Parallel()
	r, out := mustHold(t, small(t, "1s", ""))
	if r.Offered != 100 || r.Declined == 0 {
		t.Errorf("%d bookings were offered, of 100, and %d declined", r.Offered, r.Declined)
	}
	if r.LookedUp != r.Transactions {
		t.Errorf("%d of %d transactions were looked up, want all at so low a rate", r.LookedUp, r.Transactions)
	}
	run, err := history.LoadRun(out)
	if err != nil {
		t.Fatal(err)
	}
	if c := run.Counters; c.Packets == 0 || c.Bytes <= c.Packets || c.AcceptorSyncs == 0 || c.TotalCPU <= c.AcceptorCPU || c.AcceptorCPU == 0 {
		t.Errorf("the counters are %+v", c)
	}
	if r.PerBooking.ServiceSyncs == 0 || r.PerBooking.ContextSwitches == 0 || r.Machine.DiskStall == 0 || r.Seconds[0].DiskStall != r.Machine.DiskStall {
		t.Errorf("a booking cost %+v on the machine %+v", r.PerBooking, r.Machine)
	}
	if r.Disk != report.RealDisk || strings.Contains(r.Summary(), "modelled") {
		t.Errorf("the disk was real, and the report calls it %q:\n%s", r.Disk, r.Summary())
	}
	if len(run.Samples) != 1 || run.Samples[0].RSSBytes == 0 || run.Samples[0].DiskBytes == 0 {
		t.Errorf("the samples are %+v", run.Samples)
	}
	if left, _ := filepath.Glob(filepath.Join(out, "disks-*")); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}

	var lines bytes.Buffer
	if err := report.PrintHistory(&lines, out); err != nil {
		t.Fatal(err)
	}
	seen := make(map[string]bool)
	for line := range bytes.Lines(lines.Bytes()) {
		var event struct{ Ev string }
		if err := json.Unmarshal(line, &event); err != nil {
			t.Fatal(err)
		}
		seen[event.Ev] = true
	}
	for _, kind := range []string{"submit", "vote", "learn", "release", "told", "final"} {
		if !seen[kind] {
			t.Errorf("the history has no %s", kind)
		}
	}
}

func TestModelledDisksAreSlowAndLabelled(t *testing.T) {
	t.Parallel()
	const syncMillis = 20
	r, out := mustHold(t, small(t, "2s", `{at = "1.5s", for = "0.2s", do = "power-loss", target = ["acceptor:0", "service:0"]}`,
		"cluster.disk=own", fmt.Sprint("cluster.sync_time=", syncMillis, "ms")))
	// A commit waits for a service's sync, and then for an acceptor's.
	if r.Wait.P50 < 2*syncMillis || r.Machine.ModelledSync < syncMillis || r.Machine.Sync == 0 {
		t.Errorf("with syncs of %d ms:\n%s", syncMillis, r.Summary())
	}
	page, err := os.ReadFile(filepath.Join(out, "report.html"))
	if err != nil {
		t.Fatal(err)
	}
	if r.Disk != report.ModelledDisk || !strings.Contains(r.Summary(), "modelled") || !bytes.Contains(page, []byte("modelled")) {
		t.Error("the report, its summary or its page does not say that the figures are modelled")
	}
}

func TestProcessesGetNoRuntimeSettings(t *testing.T) {
	t.Parallel()
	s := small(t, "1s", "")
	r := &run{scenario: s, plan: s.Plan(), setup: new(child.Setup)}
	for i, described := range r.plan.Processes {
		cmd, err := (&process{Node: r.setup.Node(i, described), run: r, index: i}).command()
		if err != nil {
			t.Fatal(err)
		}
		for _, setting := range cmd.Env {
			if !slices.Contains(os.Environ(), setting) && !strings.HasPrefix(setting, child.EnvSpec+"=") {
				t.Errorf("%s is given %s", described.Name, setting)
			}
		}
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		events string
		lives  map[string]int // of the processes that have more than one
	}{
		"overlapping deaths": {`
			{at = "0.2s", for = "0.6s", do = "kill", target = ["acceptor:0", "client:0"]},
			{at = "0.5s", for = "0.6s", do = "power-loss", target = ["acceptor:0", "service:0"]},
			{at = "0.6s", for = "1s", do = "pause", target = ["acceptor:0", "client:1"]},
			{at = "2s", do = "power-loss", target = ["service:1"]}`,
			map[string]int{"acceptor-0": 2, "client-0": 2, "service-0": 2}},
		"seams": {`
			{at = "0.2s", for = "1s", do = "cut", target = ["acceptor:0"], one_way = true},
			{at = "0.4s", for = "1s", do = "slow-disk", target = ["acceptor:1"], by = "50ms"},
			{at = "0.5s", do = "clock", target = ["acceptor:1", "client:0"], by = "-3h"},
			{at = "0.6s", for = "1s", do = "slow", target = ["service:0"], by = "200ms"},
			{at = "1s", for = "1s", do = "network", delay = "2ms", duplicate = 0.1, reorder = 0.1},
			{at = "1s", do = "load", locking = "exclusive"},
			{at = "1.5s", do = "shift"}`, nil},
		"full disks":         {`{at = "0.5s", for = "1s", do = "full-disk", target = ["acceptor:0", "service:0"]}`, nil},
		"wipe":               {`{at = "0.5s", do = "wipe", target = ["acceptor:0"]}`, map[string]int{"acceptor-0": 2}},
		"rollback":           {`{at = "0.5s", for = "0.2s", do = "rollback", age = "1s", target = ["acceptor:1"]}`, map[string]int{"acceptor-1": 2}},
		"corrupt":            {`{at = "0.5s", for = "0.2s", do = "corrupt", target = ["acceptor:2"]}`, map[string]int{"acceptor-2": 2}},
		"nothing to corrupt": {`{at = "0.5s", for = "0.2s", do = "corrupt", target = ["client:0"]}`, map[string]int{"client-0": 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, out := mustHold(t, small(t, "2.5s", c.events))
			for process, want := range c.lives {
				if lives, _ := filepath.Glob(filepath.Join(out, "history", process+"@*")); len(lives) != want {
					t.Errorf("%s had %d lives, want %d", process, len(lives), want)
				}
			}
		})
	}
}

// No protocol can save a participant that loses its own disk, so this run must be found out.
func TestALostStoreIsAViolation(t *testing.T) {
	t.Parallel()
	r, err := Run(t.Context(), small(t, "1s", `{at = "0.2s", do = "wipe", target = ["service:0"]}`), Options{Out: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) == 0 {
		t.Error("service 0 lost its commits, and the run passed")
	}
}

func TestAnUnplannedDeathFailsTheRun(t *testing.T) {
	t.Parallel()
	s := small(t, "1m", "")
	r := &run{Options: Options{Out: t.TempDir()}, scenario: s, plan: s.Plan()}
	_, err := r.carryOut(t.Context(), r.prepare, r.start, func(context.Context) error {
		r.processes[1].life.Load().Signal(syscall.SIGKILL)
		return nil
	}, r.load)
	if err == nil || !strings.Contains(err.Error(), "acceptor-1 ended by itself") {
		t.Errorf("got %v", err)
	}
	for _, p := range r.processes {
		if p.lives[0].Running() {
			t.Errorf("%s outlived the run", p.Name)
		}
	}
}

func TestOnlyLinksDelayedBeyondTheLimitAreRecordedAsSlow(t *testing.T) {
	t.Parallel()
	s := small(t, "20s", `
		{at = "1s", for = "9s", do = "network", target = ["client:0"], delay = "3s"},
		{at = "4s", for = "2s", do = "network", target = ["acceptor:1"], delay = "1ms"},
		{at = "1s", do = "network", target = ["client:1"], delay = "2.5s", jitter = "1m"},
		{at = "12s", do = "network", target = ["service:0"], delay = "1m"}`)
	r := &run{scenario: s, plan: s.Plan()}
	r.recordPlannedFaults()
	got := make(map[string]time.Duration)
	for _, l := range r.record.SlowLinks {
		got[fmt.Sprint(l.Client, " ", l.Acceptor, " ", l.RoundTrip)] += l.End.Sub(l.Start)
	}
	want := map[string]time.Duration{
		"client-0 acceptor-0 6s": 9 * time.Second,
		"client-0 acceptor-1 6s": 7 * time.Second,
		"client-0 acceptor-2 6s": 9 * time.Second,
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
