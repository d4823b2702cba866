package keelwrighttest_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// A balancer that works by connections moves a caller only when that dials again. One that stays is cut off by Shutdown.
func TestCallersLeaveTheirConnectionsToAReplicaThatDrains(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "spec-27001")
	cluster := keelwrighttest.New(t)
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("vessel"), openVessel(t))
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	cluster.Await("vessel")
	var dials atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			dials.Add(1)
		}
	}
	kwhttp.Install(server.Config, service)
	server.Start()
	defer server.Close()

	if err := service.Drain(patiently(t)); err != nil {
		t.Fatal(err)
	}
	const calls = 10
	for range calls {
		response, err := server.Client().Post(server.URL, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	if n := dials.Load(); n < calls {
		t.Errorf("%d calls of a replica that drains came over %d connections", calls, n)
	}
}
