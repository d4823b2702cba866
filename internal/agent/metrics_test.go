package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

func TestAPartThatCannotBeFinishedShowsInTheMetricsAndOneThatIsLostStopsTheAgent(t *testing.T) {
	t.Parallel()
	var commit atomic.Value // the reply to /commit
	var mu sync.Mutex
	floors := map[string]uint32{}
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		type epoch struct {
			Series string
			Epoch  uint32
		}
		var request struct {
			epoch
			Floors []epoch
		}
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, floor := range request.Floors {
			floors[floor.Series] = max(floors[floor.Series], floor.Epoch)
		}
		state := map[bool]string{true: "forgotten", false: "new"}[request.Epoch < floors[request.Series]]
		io.WriteString(w, map[string]string{
			"/identity": `{"identity": "1"}`, "/held": `{"held": []}`, "/state": `{"state": "` + state + `"}`,
			"/prepare": `{"vote": "prepared"}`, "/commit": commit.Load().(string),
		}[r.URL.Path])
	}))
	t.Cleanup(service.Close)
	commit.Store(`{"state": "committed"}`)

	cluster, ln := keelwrighttest.New(t), must(net.Listen("tcp", "127.0.0.1:0"))
	config := Config{Service: cluster.ServiceProfile("yard"), URL: service.URL, metricsListener: ln}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var stopped error
	running.Go(func() { stopped = Run(ctx, config, slog.New(slog.DiscardHandler)) })
	cluster.Await("yard")
	client := cluster.Client()
	want := func(stuck, lost string) {
		t.Helper()
		for ; ; time.Sleep(10 * time.Millisecond) {
			reply := must(http.Get("http://" + ln.Addr().String() + "/metrics"))
			page := string(must(io.ReadAll(reply.Body)))
			reply.Body.Close()
			if strings.Contains(page, "\nkeelwright_stuck_parts "+stuck+"\n") && strings.Contains(page, "\nkeelwright_lost_parts_total "+lost+"\n") {
				return
			}
			if deadline, _ := ctx.Deadline(); time.Until(deadline) < time.Second {
				t.Fatalf("want %s stuck and %s lost, and got\n%s", stuck, lost, page)
			}
		}
	}
	want("0", "0")
	commit.Store("the disk is full")
	must(client.Commit(ctx, keelwright.Op{Service: "yard"}))
	want("1", "0")
	commit.Store(`{"state": "lost"}`)
	if running.Wait(); !errors.Is(stopped, keelwright.ErrWrongStore) {
		t.Errorf("after a part was lost, Run = %v", stopped)
	}
}
