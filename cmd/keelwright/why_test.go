package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/embedded"
)

const slowHandler = 150 * time.Millisecond

// A troubled store has handlers that are slow or fail, and cannot commit while its disk is full.
type troubled struct {
	*embedded.DB
	full *atomic.Bool
}

func (s troubled) Commit(ctx context.Context, part keelwright.Part) error {
	if s.full.Load() {
		return errors.New("no space left on device")
	}
	return s.DB.Commit(ctx, part)
}

// troubledCluster starts one acceptor, the service yard, and billing on a troubled store.
func (s shell) troubledCluster() (metrics string, full *atomic.Bool, stopBilling func()) {
	s.found(1)
	address := freeAddress()
	s.start("serve -p c/acceptor-0/acceptor.toml --metrics "+address, nil)
	s.ok("issue service billing --authority c/authority.toml")
	s.Cleanup(s.participate("c/services/yard.toml", nil))
	store := troubled{must(embedded.Open(s.TempDir(), func(_ context.Context, _ *embedded.Tx, req keelwright.Request) error {
		switch string(req.Payload) {
		case "slow":
			time.Sleep(slowHandler)
		case "fail":
			return errors.New("no such table: invoices")
		}
		return nil
	})), new(atomic.Bool)}
	ctx, cancel := context.WithCancel(s.ctx)
	served := make(chan error)
	go func() { served <- keelwright.Serve(ctx, filepath.Join(s.dir, "c/services/billing.toml"), store) }()
	stopBilling = sync.OnceFunc(func() {
		cancel()
		if err := errors.Join(<-served, store.Close()); err != nil {
			s.Error(err)
		}
	})
	s.Cleanup(stopBilling)
	for s.ctx.Err() == nil && s.command("status -p c/admin.toml yard billing").Run() != nil {
		time.Sleep(50 * time.Millisecond)
	}
	return "http://" + address + "/metrics", store.full, stopBilling
}

func inSteps(ops ...keelwright.Op) func(context.Context) error {
	return func(ctx context.Context) error {
		for _, op := range ops {
			if _, err := keelwright.Step(ctx, op.Service, op.Payload); err != nil {
				return err
			}
		}
		return nil
	}
}

// why returns the newest try that matches, once its client has told of it.
func (s shell) why(filter string) admin.Decided {
	s.Helper()
	line := "why -n 1 --json -p c/admin.toml " + filter
	s.eventually(line, `"client"`)
	var report whyReport
	if err := json.Unmarshal([]byte(s.ok(line)), &report); err != nil {
		s.Fatal(err)
	}
	return report.Newest[0]
}

func TestAnOperatorSeesABookingsWholeTimeDividedAmongItsServices(t *testing.T) {
	s := newShell(t)
	s.troubledCluster()
	client, began := s.dial("c/client.toml"), time.Now()
	result := must(client.Run(s.ctx, inSteps(op("billing", "slow"), op("yard", "")), keelwright.Key("yard", "order-1")))
	took := time.Since(began)
	got := s.why("--outcome committed --key order-1")
	if got.ID != result.ID || len(got.Calls) != 2 || len(got.Votes) != 2 || got.Calls[0].Service != "billing" {
		t.Fatalf("got %+v", got)
	}
	if calls := got.Calls[0].Took + got.Calls[1].Took; got.Calls[0].Took < slowHandler || calls+got.Stages.Deciding > got.Took || got.Took > took {
		t.Errorf("the booking took %v, and the operator sees %+v", took, got)
	}
	s.ok("why -p c/admin.toml --slower-than 100ms", result.ID.String(), "with the key order-1", "in all", "calling services", "billing's vote")
	s.ok("why -p c/admin.toml --slower-than 1h", "No recent try matches")
	s.ok("tx -p c/admin.toml "+result.ID.String(), "calling services")
	s.fails("why -p c/admin.toml order-1", "is not a transaction id")

	// A transaction that is submitted whole needs no report from its client.
	id := must(client.Commit(s.ctx, op("billing", "slow"), op("yard", "")))
	var report txReport
	if err := json.Unmarshal([]byte(s.ok("tx --json -p c/admin.toml "+id.String())), &report); err != nil || report.Try.Votes[0].Took < slowHandler {
		t.Errorf("got %+v, %v", report.Try, err)
	}
}

func TestTriesThatFailBeforeTheyAreSubmittedAreCountedAndExplained(t *testing.T) {
	s := newShell(t)
	metrics, _, _ := s.troubledCluster()
	client := s.dial("c/client.toml")
	for range 20 {
		if _, err := client.Run(s.ctx, inSteps(op("yard", ""), op("billing", "fail"))); !errors.Is(err, keelwright.ErrAborted) {
			t.Fatal(err)
		}
	}
	s.get(metrics, http.StatusOK, `keelwright_failed_tries_total{acceptor="0",cause="failed",group="0",participant="billing"} 20`+"\n")
	s.eventually("why -p c/admin.toml --service billing --outcome aborted", "billing: failed\n")
	s.ok("status --json -p c/admin.toml", `"failed_tries": 20`)

	// A call over HTTP that does not join counts against the service that it was meant for.
	unwrapped := httptest.NewServer(http.NotFoundHandler())
	defer unwrapped.Close()
	if _, err := client.Run(s.ctx, func(ctx context.Context) error {
		_, err := kwhttp.Transport("yard", nil).RoundTrip(must(http.NewRequestWithContext(ctx, "GET", unwrapped.URL, nil)))
		return err
	}); err == nil {
		t.Fatal("it committed")
	}
	s.get(metrics, http.StatusOK, `cause="failed",group="0",participant="yard"} 1`+"\n")

	// A client cannot add a label, and one that closes at once is still heard.
	if _, err := client.Run(s.ctx, inSteps(op("nobody", ""))); !errors.Is(err, keelwright.ErrInvalid) {
		t.Fatal(err)
	}
	client.Close()
	s.get(metrics, http.StatusOK, `cause="invalid",group="0",participant="(none)"} 1`+"\n")
	s.ok("why -p c/admin.toml", "A try that was not submitted", `"nobody"`)
}

func TestPendingShowsWhatIsNotAppliedAndWhoIsDown(t *testing.T) {
	s := newShell(t)
	metrics, full, stopBilling := s.troubledCluster()
	full.Store(true)
	id := must(s.dial("c/client.toml").Commit(s.ctx, op("yard", ""), op("billing", "")))
	s.eventually("pending -p c/admin.toml", "billing  committed  its store has failed")
	s.eventually("pending --json -p c/admin.toml", id.String())
	if out := s.ok("pending --json -p c/admin.toml") + s.ok("status --json -p c/admin.toml"); strings.Contains(out, "no space left") {
		t.Errorf("an operator is shown the store's error, which could quote a row:\n%s", out)
	}
	s.eventually("status -p c/admin.toml", "billing: it has held a decided part")
	const none = `keelwright_service_oldest_unapplied_seconds{acceptor="0",group="0",participant="billing"} 0` + "\n"
	if strings.Contains(s.get(metrics, http.StatusOK), none) {
		t.Error("the metrics show no such part")
	}
	full.Store(false)
	s.eventually("pending --json -p c/admin.toml", `"unapplied": []`)
	s.get(metrics, http.StatusOK, none)

	stopBilling()
	s.eventually("pending -p c/admin.toml", "may hold parts that are not listed:\nbilling: acceptor 0 says that it has")
}

func TestStatusSaysWhichServicesCannotConnect(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1")
	s.ok("status -p c/admin.toml", "yard: acceptor 0 says that it has not connected")
	s.fails("status -p c/admin.toml yard", `the service "yard" is not connected to acceptor 0`)
	s.fails("status -p c/admin.toml reefer", `the service "reefer" is not connected`)

	profile := must(os.ReadFile(filepath.Join(s.dir, "c/services/yard.toml")))
	s.ok("revoke service/yard --authority c/authority.toml")
	if err := os.WriteFile(filepath.Join(s.dir, "old.toml"), profile, 0o600); err != nil {
		t.Fatal(err)
	}
	defer s.participate("old.toml", nil)()
	s.eventually("status -p c/admin.toml", "service/yard cannot connect: ")
	s.ok("status -p c/admin.toml", "revoked")
}

func TestTheConsoleSaysWhyInABrowser(t *testing.T) {
	program := needs(t, "chromium", "chromium-browser", "google-chrome")
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // a browser starts slowly
	t.Cleanup(cancel)
	s.ctx = ctx
	_, full, _ := s.troubledCluster()
	client := s.dial("c/client.toml")
	result := must(client.Run(s.ctx, inSteps(op("yard", ""), op("billing", "slow"))))
	_, _ = client.Run(s.ctx, inSteps(op("billing", "fail"))) // the console is to tell how it went
	full.Store(true)
	defer full.Store(false)
	must(client.Commit(s.ctx, op("billing", "")))

	var console struct{ URL string }
	s.start("console --json -p c/admin.toml", &console)
	b := s.browse(program, console.URL+"&tx="+result.ID.String())
	b.see("recent", "not submitted", "billing: failed")
	if shown := must(b.evaluate(`document.body.innerText`)); strings.Contains(shown, "no such table") {
		t.Errorf("the console shows a handler's error:\n%s", shown)
	}
	b.see("tx-time", "in all", "calling services", "billing's vote")
	b.see("trouble", "is committed, and not applied", "its store has failed")
	if *pictures != "" {
		b.photograph(*pictures)
	}
	must(b.evaluate(`location.hash = "slower=1h"`))
	b.see("recent", "No recent transaction matches")
}
