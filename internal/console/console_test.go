package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
)

func TestOnlyThePageThatWasGivenTheTokenIsAnswered(t *testing.T) {
	routes := (&Console{token: "secret"}).routes()
	for _, c := range []struct {
		url, authorization string
		want               int
	}{
		{"http://127.0.0.1:7480/", "", http.StatusOK},
		{"http://localhost:9999/api/overview", "Bearer secret", http.StatusOK},
		{"http://[::1]:7480/api/tx/nonsense", "Bearer secret", http.StatusBadRequest},
		{"http://127.0.0.1:7480/api/overview", "", http.StatusUnauthorized},
		{"http://127.0.0.1:7480/api/tx/nonsense", "Bearer guess", http.StatusUnauthorized},
		{"http://rebound.example:7480/api/overview", "Bearer secret", http.StatusForbidden},
		{"http://127.0.0.1.example/", "", http.StatusForbidden},
	} {
		r, w := httptest.NewRequest(http.MethodGet, c.url, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", c.authorization)
		if routes.ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%s with %q: %d, want %d", c.url, c.authorization, w.Code, c.want)
		}
	}
	for _, address := range []string{":0", "0.0.0.0:0", "192.0.2.1:0"} {
		if _, err := Listen(address, nil); err == nil {
			t.Errorf("listened on %s", address)
		}
	}
}

func TestRatesLeaveOutAnAcceptorThatRestarted(t *testing.T) {
	status := func(boot string, committed uint64) acceptor {
		s := &admin.Status{Boot: boot, Committed: committed}
		s.Wait.Counts[6] = committed // 1.5 to 2 ms
		return acceptor{Answer: admin.Answer[admin.Status]{View: s}}
	}
	start := time.Now()
	before := &overview{At: start, Acceptors: []acceptor{status("a", 100), status("b", 900), {}}, History: make([]point, keptPoints)}
	after := &overview{At: start.Add(2 * time.Second), Acceptors: []acceptor{status("a", 300), status("b again", 5), status("c", 700)}}
	after.follow(before)
	want := point{At: after.At, Committed: 100, Median: 1750 * time.Microsecond, Tail: 1995 * time.Microsecond}
	if len(after.History) != keptPoints || after.History[keptPoints-1] != want {
		t.Errorf("%d points, the last %+v; want %+v", len(after.History), after.History[len(after.History)-1], want)
	}
}
