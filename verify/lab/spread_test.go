package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/report"
)

// clockError is how far behind the clock of the clients' machine is.
const clockError = 200 * time.Millisecond

// spreadOut runs acceptors on machines 0 to 2, services on 3 and clients on 4. Machines 0 and 3
// die a second into the window, and are started again after outage has been told their disks.
func spreadOut(t *testing.T, outage func(machine int, data string) error) (prepared string, start time.Time, results []string) {
	t.Parallel()
	prepared, records := t.TempDir(), t.TempDir()
	place := Placement{Port: uint16(10000 + rand.N(20000)), Services: []int{3}, Clients: []int{4}}
	for i := range byte(3) {
		place.Acceptors = append(place.Acceptors, netip.AddrFrom4([4]byte{127, 255, byte(rand.N(256)), 1 + i}))
	}
	if _, err := prepareSpread(prepared, small(t, "3s", ""), place, 3*time.Second); err != nil {
		t.Fatal(err)
	}
	start, results = time.Now().Add(8*time.Second).Truncate(time.Second), make([]string, 5)
	hosts, ctx := errgroup.WithContext(t.Context())
	for machine := range results {
		opts := HostOptions{Machine: machine, Start: start, Data: t.TempDir(), Records: records}
		if machine == 4 {
			opts.Start = start.Add(clockError)
		}
		hosts.Go(func() (err error) {
			if machine == 0 || machine == 3 {
				life, cancel := context.WithDeadline(ctx, start.Add(time.Second))
				defer cancel()
				if _, err := Host(life, prepared, opts); !errors.Is(err, context.DeadlineExceeded) {
					return fmt.Errorf("the first life of machine %d ended with: %w", machine, err)
				}
				if err := outage(machine, opts.Data); err != nil {
					return err
				}
			}
			results[machine], err = Host(ctx, prepared, opts)
			return err
		})
	}
	if err := hosts.Wait(); err != nil {
		t.Fatal(err)
	}
	return prepared, start, results
}

func broke(r *report.Report, rule check.Rule) bool {
	return slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return v.Rule == rule })
}

func TestSeparateMachines(t *testing.T) {
	prepared, start, results := spreadOut(t, func(machine int, data string) error {
		if machine == 0 {
			return os.RemoveAll(data)
		}
		return nil
	})
	files := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(results[3]))))
	defer files.Close()
	results[3] = files.URL + "/" + filepath.Base(results[3])
	opts := MergeOptions{Out: t.TempDir(), Skew: 2 * clockError, Faults: filepath.Join(t.TempDir(), "faults.toml")}
	cut := fmt.Sprintf(`fault = [{do = "cut", start = %d.5, machines = [1], from = [4]}]`, start.Unix())
	if err := os.WriteFile(opts.Faults, []byte(cut), 0o644); err != nil {
		t.Fatal(err)
	}

	r, err := Merge(t.Context(), prepared, results, opts)
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 || r.Committed == 0 || r.PerBooking.AcceptorSyncs == 0 || r.PerBooking.Packets == 0 ||
		r.PerBooking.ServiceSyncs == 0 || r.PerBooking.ContextSwitches == 0 || r.Machine.DiskStall == 0 || r.AcceptorRSS == 0 {
		t.Error(r.Summary())
	}
	for i, m := range r.Machines {
		if m.Machine != i || len(m.Busy) != len(r.Seconds) || slices.Max(m.Busy) == 0 {
			t.Errorf("machine %d has the load %+v", i, m)
		}
	}
	if len(r.Machines) != len(results) || len(r.ByAcceptor) != 3 || r.ByAcceptor[1].Cores == 0 {
		t.Errorf("the report has %d machines, and the acceptors %+v", len(r.Machines), r.ByAcceptor)
	}
	run, err := history.LoadRun(opts.Out)
	if err != nil {
		t.Fatal(err)
	}
	var faults []string
	for _, f := range run.Faults {
		faults = append(faults, fmt.Sprint(f.Do, f.Targets, f.From))
	}
	want := []string{"cut[acceptor-1] [client-0 client-1]", "wipe[acceptor-0] []", "kill[services-0 services-1] []"}
	if !slices.Equal(faults, want) || run.Faults[0].Start.Sub(run.Start) != time.Second/2 {
		t.Errorf("the faults are %+v; want %q", run.Faults, want)
	}

	opts.Skew = 0
	if r, err := Merge(t.Context(), prepared, results, opts); err != nil || !broke(r, check.AllPrepared) {
		t.Errorf("with no allowance, a clock that is behind should seem to break a promise (%v)", err)
	}
	corrected := MergeOptions{Out: t.TempDir(), Ahead: []time.Duration{4: -clockError}, Skew: clockError / 2}
	if r, err := Merge(t.Context(), prepared, results, corrected); err != nil || len(r.Violations) > 0 {
		t.Errorf("once that clock is corrected, less than its error should be allowance enough (%v)", err)
	}
	// Measured from that machine, the others are ahead, and so seem to finish early.
	corrected.Out, corrected.Ahead = t.TempDir(), []time.Duration{clockError, clockError, clockError, clockError, 0}
	if r, err := Merge(t.Context(), prepared, results, corrected); err != nil {
		t.Error(err)
	} else if len(r.Violations) > 0 || len(r.Faults) != 2 {
		t.Errorf("with clocks that are ahead, the faults are %v; want only the wipe and the kill\n%s", r.Faults, r.Summary())
	}
	for complaint, results := range map[string][]string{
		"no result shows acceptor-0": results[1:],
		"no result shows client-0":   results[:4],
		"given twice":                append(results[:5:5], results[2]),
	} {
		if _, err := Merge(t.Context(), prepared, results, opts); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}

func TestSeparateMachinesShowLostCommits(t *testing.T) {
	prepared, _, results := spreadOut(t, func(machine int, data string) error {
		if machine == 3 {
			return os.RemoveAll(data)
		}
		return nil
	})
	r, err := Merge(t.Context(), prepared, results, MergeOptions{Out: t.TempDir(), Skew: 2 * clockError})
	if err != nil {
		t.Fatal(err)
	}
	if !broke(r, check.AppliedOnce) {
		t.Error(r.Summary())
	}
}

func TestSeparateMachinesRefuseFaultsOfTheLabsOwn(t *testing.T) {
	s := small(t, "1s", `{do = "kill", target = ["acceptor:0"]}`)
	if _, err := Prepare(t.TempDir(), s, Placement{}); err == nil || !strings.Contains(err.Error(), "from outside") {
		t.Errorf("got %v", err)
	}
}
