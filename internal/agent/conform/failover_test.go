package conform

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/localdb"
)

// An exchange is a request about one part, which its fields may change. It succeeds if its reply contains the text.
type exchange struct{ endpoint, fields, reply string }

var (
	votesPrepared  = exchange{"/prepare", "", `"prepared"`}
	votesVetoed    = exchange{"/prepare", "", `"vetoed"`}
	votesForgotten = exchange{"/prepare", "", `"forgotten"`}
	commits        = exchange{"/commit", "", `"committed"`}
	aborts         = exchange{"/abort", "", ""}
	forgets        = exchange{"/forget", `, "floors": [{"series": "s", "epoch": 2}]`, ""}
	findsHeld      = exchange{"/recover", "", `"held"`}
	findsCommitted = exchange{"/recover", "", `"committed"`}
	vetoes         = exchange{"/recover", "", `"vetoed"`}
	raises         = exchange{"/recover", `, "promised": "0707"`, `"0707"`}
	findsRaised    = exchange{"/recover", "", `"0707"`}
	listsNothing   = exchange{"/held", "", `"held":[]`}
)

func (r exchange) succeeds(s *sqlService) bool {
	body := fmt.Sprintf(`{"tx": "t", "service": "yard", "series": "s", "epoch": 1, "payload": "e30=" %s}`, r.fields)
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, r.endpoint, strings.NewReader(body)))
	return w.Code == http.StatusOK && strings.Contains(w.Body.String(), r.reply)
}

// succeedsInterrupted cancels every wait for the standby until the request ends, as an operator or a
// driver's time-out might. The primary then shows the change to all, and reports that it has committed.
func (r exchange) succeedsInterrupted(t *testing.T, s *sqlService) bool {
	result := make(chan bool, 1)
	go func() { result <- r.succeeds(s) }()
	for {
		select {
		case ok := <-result:
			return ok
		case <-time.After(2 * time.Millisecond):
			interrupt(t, s)
		}
	}
}

// interrupt cancels the waits for the standby, and counts them.
func interrupt(t *testing.T, s *sqlService) int64 {
	tag, err := s.pool.Exec(t.Context(), `SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
	check(t, err)
	return tag.RowsAffected()
}

// Each step is taken while the standby is cut off, and its reports are what the service could then say
// on the strength of it.
var failoverSteps = []struct {
	before  []exchange
	step    exchange
	reports []exchange
}{
	{nil, votesPrepared, []exchange{votesPrepared, findsHeld}},
	{[]exchange{votesPrepared}, commits, []exchange{commits, votesPrepared, listsNothing, findsCommitted}},
	{[]exchange{votesPrepared}, aborts, []exchange{aborts, votesVetoed, listsNothing}},
	{nil, vetoes, []exchange{vetoes, votesVetoed}},
	{[]exchange{votesPrepared}, raises, []exchange{raises, findsRaised}},
	{nil, forgets, []exchange{forgets, votesForgotten}},
}

func newPair(t *testing.T) *localdb.Pair {
	pair, err := localdb.NewPair(localdb.Postgres)
	check(t, err)
	t.Cleanup(func() { check(t, pair.Close()) })
	return pair
}

func TestTheDocumentedServiceReportsNothingBeforeTheStandbyHasIt(t *testing.T) {
	t.Parallel()
	pair := newPair(t)
	var services []*sqlService
	for i, c := range failoverSteps {
		name := fmt.Sprint("step", i)
		newSQLService(t, pair.Primary, name, documented(t))
		// The connection's settings must neither skip the wait nor hide that it was cancelled.
		s := connectSQLService(t, pair.Primary.DSN(name)+"&synchronous_commit=local&client_min_messages=error", documented(t))
		services = append(services, s)
		for _, r := range c.before {
			if !r.succeeds(s) {
				t.Fatalf("%v failed", r)
			}
		}
	}

	check(t, pair.Cut())
	for i, c := range failoverSteps {
		for _, r := range append([]exchange{c.step}, c.reports...) {
			if r.succeedsInterrupted(t, services[i]) {
				t.Errorf("after %v, %v succeeded although the standby was cut off", c.step, r)
			}
		}
	}

	// Once the standby is back the same requests succeed, and what they said survives a failover.
	check(t, pair.Heal())
	for i, c := range failoverSteps {
		for _, r := range c.reports {
			if !r.succeeds(services[i]) {
				t.Errorf("after %v, %v failed with the standby back", c.step, r)
			}
		}
	}
	if listsNothing.succeeds(connectSQLService(t, pair.Standby.DSN("step1"), documented(t))) {
		t.Error("/held was answered from the standby, which may be behind")
	}
	check(t, pair.FailOver())
	for i, c := range failoverSteps {
		s := connectSQLService(t, pair.Standby.DSN(fmt.Sprint("step", i)), documented(t))
		if r := c.reports[len(c.reports)-1]; !r.succeeds(s) {
			t.Errorf("after %v and a failover, %v failed", c.step, r)
		}
	}
}

// These are what docs/agent.md once allowed.
func TestAServiceThatSkipsAStepLosesWorkInAFailover(t *testing.T) {
	t.Parallel()
	pair := newPair(t)
	deaf := newSQLService(t, pair.Primary, "deaf", documented(t))
	deaf.statements["begin"] = "BEGIN; SET LOCAL client_min_messages = error"
	reader := newSQLService(t, pair.Primary, "reader", documented(t))
	reader.statements["write something"] = "SELECT 1"
	if !votesPrepared.succeeds(reader) {
		t.Fatal("the prepare failed")
	}

	check(t, pair.Cut())
	voted := votesPrepared.succeedsInterrupted(t, deaf)
	commits.succeedsInterrupted(t, reader)
	unlisted := listsNothing.succeedsInterrupted(t, reader)
	check(t, pair.FailOver())

	deaf = connectSQLService(t, pair.Standby.DSN("deaf"), documented(t))
	if !voted || !(exchange{"/commit", "", `"lost"`}).succeeds(deaf) {
		t.Error("a service that misses the warning did not lose a part that it voted for")
	}
	reader = connectSQLService(t, pair.Standby.DSN("reader"), documented(t))
	if !unlisted || !findsHeld.succeeds(reader) {
		t.Error("a service whose /held only reads did not leave out a part that came back")
	}
}

func TestAFailoverUnderLoadKeepsWhatTheDocumentedServiceSaid(t *testing.T) {
	t.Parallel()
	pair := newPair(t)
	s := newSQLService(t, pair.Primary, "load", documented(t))
	var mu sync.Mutex
	var claims []exchange // each must still succeed afterwards
	var parts, cancelled atomic.Int64
	var workers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer workers.Wait()
	defer stop()
	for range 8 {
		workers.Go(func() {
			for ctx.Err() == nil {
				n := parts.Add(1)
				payload := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, `{"key": "%d"}`, n))
				fields := fmt.Sprintf(`, "tx": "%d", "payload": %q`, n, payload)
				said := func(e exchange) bool {
					e.fields = fields
					if e.succeeds(s) {
						return true
					}
					return e.succeeds(s) // the repeat finds what the failed call left on the primary
				}
				var claim exchange
				switch {
				case n%3 == 0 && said(vetoes):
					claim = votesVetoed
				case n%3 == 0 || !said(votesPrepared):
					continue
				case n%3 == 1 && said(commits):
					claim = findsCommitted
				default:
					claim = commits
				}
				claim.fields = fields
				mu.Lock()
				claims = append(claims, claim)
				mu.Unlock()
			}
		})
	}
	cancelWaits := func(until func() bool) {
		for giveUp := time.Now().Add(time.Minute); !until(); time.Sleep(2 * time.Millisecond) {
			if cancelled.Add(interrupt(t, s)); time.Now().After(giveUp) {
				t.Fatal("the load has stopped")
			}
		}
	}
	cancelWaits(func() bool { mu.Lock(); defer mu.Unlock(); return len(claims) >= 100 })
	check(t, pair.Cut())
	enough := cancelled.Load() + 100
	cancelWaits(func() bool { return cancelled.Load() >= enough })
	stop()
	check(t, pair.FailOver())
	workers.Wait()

	s = connectSQLService(t, pair.Standby.DSN("load"), documented(t))
	for _, claim := range claims {
		if !claim.succeeds(s) {
			t.Errorf("after the failover, %v failed", claim)
		}
	}
}
