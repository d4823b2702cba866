package monitor

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/keelwright/keelwright/internal/admin"
)

func get(status admin.Status, err error, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	Handler(func(context.Context) (admin.Status, error) { return status, err }).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestProbes(t *testing.T) {
	for name, c := range map[string]struct {
		status         admin.Status
		err            error
		healthy, ready bool
	}{
		"serving":        {admin.Status{Serving: true, Disk: admin.DiskOK}, nil, true, true},
		"rejoined":       {admin.Status{Serving: true, Disk: admin.DiskLost}, nil, true, true},
		"just restarted": {admin.Status{Serving: true, Disk: admin.DiskJoining}, nil, true, false},
		"refilling":      {admin.Status{Serving: true, Disk: admin.DiskLost, MissingLists: 3}, nil, true, false},
		"catching up":    {admin.Status{Serving: true, Disk: admin.DiskOK, MissingLists: 1}, nil, true, false},
		"alone":          {admin.Status{Disk: admin.DiskOK}, nil, true, false},
		"disk failed":    {admin.Status{Disk: "write /secret/path: input/output error"}, nil, true, false},
		"wedged":         {admin.Status{}, context.DeadlineExceeded, false, false},
	} {
		for path, want := range map[string]bool{"/healthz": c.healthy, "/metrics": c.healthy, "/readyz": c.ready} {
			if w := get(c.status, c.err, path); (w.Code == http.StatusOK) != want || strings.Contains(w.Body.String(), "secret") {
				t.Errorf("%s: %s answered %d: %.100s", name, path, w.Code, w.Body)
			}
		}
	}
}

func TestHistogramsAreCumulativeAndNamesConventional(t *testing.T) {
	status := admin.Status{Acceptor: 17, Peers: []admin.Peer{{}}, Services: []admin.Service{{Name: "yard"}}}
	status.Wait.Counts[0], status.Wait.Counts[4], status.Wait.Counts[len(status.Wait.Counts)-1] = 1, 2, 4
	text := get(status, nil, "/metrics").Body.String()
	for bound, n := range map[string]int{"0.00075": 1, "0.001": 3, "5": 3, "+Inf": 7} {
		if want := fmt.Sprintf("keelwright_wait_seconds_bucket{acceptor=\"17\",group=\"1\",le=%q} %d\n", bound, n); !strings.Contains(text, want) {
			t.Errorf("no line is %s", want)
		}
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Error(problems, err)
	}
}

func TestServicesBeyondTheBoundShareASeries(t *testing.T) {
	c := &collector{named: map[string]bool{}}
	var services []admin.Service
	for i := range maxNamedServices {
		services = append(services, admin.Service{Name: fmt.Sprint("old-", i), Votes: 1})
	}
	c.bound(services)
	failed := map[string]uint64{"failed": 3}
	got := c.bound(append([]admin.Service{{Name: "a", Connected: true, Votes: 10}, {Name: "b", Votes: 20, FailedTries: failed}}, services...))
	if len(got) != maxNamedServices+1 || !reflect.DeepEqual(got[0], services[0]) ||
		!reflect.DeepEqual(got[maxNamedServices], admin.Service{Name: otherServices, Votes: 30, FailedTries: failed}) {
		t.Errorf("%d services, from %+v to %+v", len(got), got[0], got[len(got)-1])
	}
}
