package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent"
)

// A restart that overlaps: the new process starts before the old one is told to stop.
func TestCustomsKeepsACommitThroughARestartThatOverlaps(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	store := must(agent.NewStore("unix:" + filepath.Join(dir, "s")))
	// start polls meanwhile, as the agent does, which keeps its connection open.
	start := func() (stop func()) {
		cmd := exec.Command("node", built.path("customs/dist/customs.js"), "s", "data")
		cmd.Dir = dir
		check(t, cmd.Start())
		stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(stop)
		for range 4 {
			time.Sleep(500 * time.Millisecond)
			_, _ = store.Held(ctx)
		}
		awaitCustoms(t, store) // on a busy machine, that was not long enough
		return stop
	}
	book := func(n byte, booking string) {
		part := keelwright.Part{Tx: keelwright.ID{27: n}, Service: "customs"}
		check(t, store.Prepare(ctx, keelwright.Request{Part: part, Payload: []byte(`{"booking": "` + booking + `", "goods": "tulips"}`)}))
		check(t, store.Commit(ctx, part))
	}
	stopOld := start()
	start()
	book(1, "HL-1")
	stopOld()
	if _, err := store.Held(ctx); err != nil { // the new one has refused to start, which is right
		start()
	}
	book(2, "HL-2")
	var got struct{ Bookings []string }
	check(t, store.Call(ctx, "/bookings", struct{}{}, &got))
	if !slices.Equal(got.Bookings, []string{"HL-1", "HL-2"}) {
		t.Errorf("customs answered committed for HL-1 and HL-2, and has %v", got.Bookings)
	}
}

func TestOfTwoCustomsThatStartAtOnceOnlyOneRuns(t *testing.T) {
	dir, ended := t.TempDir(), make(chan error, 4)
	for range cap(ended) {
		cmd := exec.CommandContext(t.Context(), "node", built.path("customs/dist/customs.js"), "s", "data")
		cmd.Dir = dir
		check(t, cmd.Start())
		go func() { ended <- cmd.Wait() }()
	}
	for range cap(ended) - 1 {
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatal("several processes are serving one file")
		}
	}
	awaitCustoms(t, must(agent.NewStore("unix:"+filepath.Join(dir, "s"))))
}

func awaitCustoms(t *testing.T, store *agent.Store) {
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := store.Held(t.Context()); err == nil {
			return
		} else if time.Now().After(giveUp) {
			t.Fatal(err)
		}
	}
}
