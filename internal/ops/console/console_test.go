package console

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
)

func TestOnlyThePageThatWasGivenTheTokenIsAnswered(t *testing.T) {
	routes := (&Console{access: access{token: "secret"}}).routes()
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
		if _, err := Listen(Config{Listen: address}, nil); err == nil {
			t.Errorf("listened on %s", address)
		}
	}
}

func TestBehindAProxy(t *testing.T) {
	const first, second = "0123456789abcdef", "fedcba9876543210"
	file := filepath.Join(t.TempDir(), "token")
	setToken := func(token string) {
		if err := os.WriteFile(file, []byte(token+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	setToken(first)
	a, err := newAccess(Config{":7480", "https://ops.example/kw/", file})
	if err != nil {
		t.Fatal(err)
	}
	routes := (&Console{access: a}).routes()
	expect := func(url, forwardedHost, token string, want int) {
		t.Helper()
		r, w := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		r.Header.Set("X-Forwarded-Host", forwardedHost)
		if routes.ServeHTTP(w, r); w.Code != want {
			t.Errorf("%s, forwarded from %q, with the token %q: %d, want %d", url, forwardedHost, token, w.Code, want)
		}
	}
	expect("http://ops.example/kw", "", "", http.StatusFound)
	expect("http://ops.example/kw/console.js", "", "", http.StatusOK)
	expect("http://ops.example/api/overview", "", first, http.StatusOK)
	expect("http://10.0.0.7:7480/kw/api/overview", "OPS.example:443, inner", first, http.StatusOK)
	expect("http://10.0.0.7:7480/kw/api/overview", "other.example", first, http.StatusForbidden)
	expect("http://10.0.0.7:7480/healthz", "", "", http.StatusOK)
	expect("http://ops.example/kw/api/transactions", "", "", http.StatusUnauthorized)
	expect("http://ops.example/kw/api/transactions?outcome=maybe", "", first, http.StatusBadRequest)
	setToken(second)
	expect("http://ops.example/kw/api/overview", "", first, http.StatusUnauthorized)
	expect("http://ops.example/kw/api/overview", "", second, http.StatusOK)

	for cfg, want := range map[Config]string{
		{":7480", "https://ops.example", ""}:             "needs --token-file",
		{":7480", "http://ops.example", file}:            "must begin with https://",
		{":7480", "ops.example/kw", file}:                "is not an address",
		{":7480", "", file}:                              "only on loopback",
		{":7480", "https://ops.example", file + ".gone"}: "reading the console's token",
	} {
		if _, err := newAccess(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, want an error that says %q", cfg, err, want)
		}
	}
	setToken("")
	expect("http://ops.example/kw/api/overview", "", "", http.StatusServiceUnavailable)
}

func TestRatesLeaveOutAnAcceptorThatRestarted(t *testing.T) {
	status := func(incarnation string, committed uint64) admin.Answer[admin.Status] {
		s := &admin.Status{Incarnation: incarnation, Committed: committed}
		s.Wait.Counts[6] = committed // 1.5 to 2 ms
		return admin.Answer[admin.Status]{View: s}
	}
	start := time.Now()
	before := &overview{History: make([]point, keptPoints), samples: []sample{{start, []admin.Answer[admin.Status]{status("a", 100), status("b", 900), {}}}}}
	after := &overview{At: start.Add(2 * time.Second), Acceptors: make([]acceptor, 3)}
	after.follow(before, sample{after.At, []admin.Answer[admin.Status]{status("a", 300), status("b again", 5), status("c", 700)}})
	want := point{At: after.At, Committed: 100, Median: 1750 * time.Microsecond, Tail: 1995 * time.Microsecond}
	if len(after.History) != keptPoints || after.History[keptPoints-1] != want {
		t.Errorf("%d points, the last %+v; want %+v", len(after.History), after.History[len(after.History)-1], want)
	}
}
