package console

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// Each test here shows something untrue that the console says.

// warnsOf reports whether billing is named, after so many of its votes were prepared and so many of its tries failed.
func warnsOf(prepared uint64, failed int, cause protocol.Cause, ago time.Duration) bool {
	after := func(votes uint64) sample {
		return sample{statuses: []admin.Answer[admin.Status]{{View: &admin.Status{Services: []admin.Service{{Name: "billing", Votes: votes}}}}}}
	}
	o := &overview{samples: []sample{after(0), after(prepared)}}
	try := admin.Decided{Outcome: "aborted", Service: "billing", Cause: cause.String(), Age: ago}
	return slices.ContainsFunc(o.findFailures(slices.Repeat([]admin.Decided{try}, failed)), func(f failure) bool { return f.Who == "billing" })
}

func TestAServiceWhoseHandlerFailsIsNotCalledHealthy(t *testing.T) {
	for _, c := range []struct {
		name, bug string
		prepared  uint64
		failed    int
		ago       time.Duration
	}{
		{"control, every call has just failed", "", 0, 28, time.Second},
		{"its only call failed 15 s ago", "console-29002", 0, 1, 15 * time.Second},
		{"a third of its calls fail", "console-29003", 65, 35, time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.bug != "" {
				knownbug.Fails(t, c.bug)
			}
			if !warnsOf(c.prepared, c.failed, protocol.Failed, c.ago) {
				t.Error("nothing names the service")
			}
		})
	}
}

// The one acceptor that is left has a try that timed out at billing, as it does when the other two stop under load.
func TestAServiceIsNotBlamedForALostMajority(t *testing.T) {
	knownbug.Fails(t, "console-29006")
	statuses := []admin.Answer[admin.Status]{{View: &admin.Status{Services: []admin.Service{{Name: "billing", Connected: true}}}}, {}, {}}
	o := &overview{samples: []sample{{statuses: statuses}, {statuses: statuses}}}
	for _, a := range statuses {
		o.Acceptors = append(o.Acceptors, acceptor{Answer: a, Size: 3, Majority: 2})
	}
	for _, f := range o.findFailures([]admin.Decided{
		{Outcome: "aborted", Cause: protocol.NoQuorum.String(), Age: time.Second},
		{Outcome: "aborted", Cause: protocol.Timeout.String(), Service: "billing", Age: 2 * time.Second},
	}) {
		if f.Who == "billing" {
			t.Errorf("with two acceptors of three down, billing %s", f.What)
		}
	}
}

// Three bookings commit in each second. After the fifth, b coordinates them in place of a.
func TestTheRateOfCommitsIsSteadyThroughAFailover(t *testing.T) {
	for _, name := range []string{"control, a stays up", "a dies"} {
		t.Run(name, func(t *testing.T) {
			if name == "a dies" {
				knownbug.Fails(t, "console-29005")
			}
			var o *overview
			for second := range uint64(recentSamples + 1) {
				a := &admin.Status{Incarnation: "a", Committed: 3 * min(second, 5)}
				b := &admin.Status{Incarnation: "b", Committed: 3*second - a.Committed}
				if second > 5 && name == "a dies" {
					a = nil
				}
				now := sample{time.Unix(int64(second), 0), []admin.Answer[admin.Status]{{View: a}, {View: b}}}
				next := &overview{At: now.at, Acceptors: make([]acceptor, 2)}
				if o != nil {
					next.follow(o, now)
				}
				next.samples, o = append(next.samples, now), next
			}
			if o.Lately.Committed < 2.5 {
				t.Errorf("the rate is %.1f a second, want 3", o.Lately.Committed)
			}
		})
	}
}

// consoleOf returns a console that samples only when it is told to.
func consoleOf(t *testing.T, cluster *keelwrighttest.Cluster) *Console {
	profile, err := config.Load(provision.Folder(filepath.Dir(cluster.ClientProfile("desk"))).Admin())
	if err != nil {
		t.Fatal(err)
	}
	client, err := admin.NewClient(profile)
	if err != nil {
		t.Fatal(err)
	}
	return &Console{watcher: watcher{client: client}}
}

func serveBilling(t *testing.T, cluster *keelwrighttest.Cluster, handle func(payload string) error) {
	db, err := embedded.Open(t.TempDir(), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		return errors.Join(handle(string(req.Payload)), tx.Add("charged", 1))
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	cluster.Serve(db, "billing")
}

// The caller stops waiting while the handler runs, and the transaction then commits.
func TestALateCommitIsNotCountedAsFailed(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "console-29001")
	cluster := keelwrighttest.New(t)
	c := consoleOf(t, cluster)
	waiting, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	left := make(chan struct{})
	serveBilling(t, cluster, func(string) error {
		giveUp()
		<-left
		return nil
	})
	c.sample(t.Context())
	before := c.latest.Load().samples
	result, err := cluster.Client().Exec(waiting, []keelwright.Op{{Service: "billing"}}, keelwright.Key("billing", "order-1"))
	close(left)
	if outcome, _ := cluster.Client().Lookup(t.Context(), result.ID); !errors.Is(err, keelwright.ErrUnknown) || outcome != keelwright.Committed {
		t.Skipf("this was no late commit: its caller got %v, and its outcome is %v", err, outcome)
	}

	// Its client names itself in the same message that has its count of failures.
	for told, end := false, time.Now().Add(time.Minute); !told; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Skip("the client's report never came")
		}
		told = slices.ContainsFunc(admin.MergeRecent(c.client.Recent(t.Context(), admin.Filter{})).Newest, func(d admin.Decided) bool { return d.Client != "" })
	}
	for range 100 {
		if p, _ := (sample{time.Now(), c.client.Status(t.Context())}).since(before); p.Failed > 0 {
			t.Fatalf("the only transaction has committed, and %.2f fail in a second", p.Failed)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestASearchSaysThatNoAcceptorHasAnswered(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "console-29004")
	cluster := keelwrighttest.New(t)
	c := consoleOf(t, cluster)
	for i := range keelwrighttest.Acceptors {
		cluster.StopAcceptor(i)
	}
	w := httptest.NewRecorder()
	if c.find(w, httptest.NewRequest(http.MethodGet, "/api/find?text=order-1", nil)); !strings.Contains(w.Body.String(), "acceptor") {
		t.Errorf("with every acceptor down, a search for a key says: %s", w.Body)
	}
}
