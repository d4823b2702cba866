package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

var built programs

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "harborline-"))
	defer os.RemoveAll(dir)
	built = must(build(context.Background(), dir))
	os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1")
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestConformance(t *testing.T) {
	for name, command := range map[string][]string{
		"Python":     {"python3", built.path("yard/conformance.py")},
		"TypeScript": {"node", built.path("customs/dist/conformance.js")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cmd := exec.Command(built.path("keelwright"), slices.Concat([]string{"conform", "unix:socket", "--"}, command, []string{"socket", "data"})...)
			cmd.Dir = t.TempDir()
			if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "cases passed. SIGKILL") {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}

func TestHarborline(t *testing.T) {
	h := newTrial(t)
	step := func(name string, f func(t *testing.T)) {
		if !t.Run(name, func(t *testing.T) {
			f(t)
			h.checkBooks(t)
		}) {
			t.FailNow() // the later steps would inherit the damage
		}
	}

	step("the tour", func(t *testing.T) {
		var out strings.Builder
		h.committed = must(h.tour(t.Context(), &out))
		for _, want := range []string{"1  committed", "2  aborted by vessel", "3  aborted by billing", "4  aborted by customs", "5  aborted by yard"} {
			if !strings.Contains(out.String(), want) {
				t.Errorf("the tour does not say %q:\n%s", want, &out)
			}
		}
	})
	step("curl, as in the documentation", h.curl)

	for _, victim := range []string{"vessel", "billing", "customs", "customs-agent", "yard", "yard-agent", "desk-agent"} {
		step(victim+" is killed between the votes and the outcome", func(t *testing.T) {
			gate := "gate-" + victim
			resume := h.gate(t, gate)
			b, id := h.stall(t, append(slices.Clone(services), gate))
			h.processes[victim].Kill()
			resume()
			if victim != "desk-agent" { // the outcome does not wait for the victim
				h.want(t, b, id, pb.Answer_ANSWER_COMMITTED)
			}
			check(t, h.start(victim))
			h.want(t, b, id, pb.Answer_ANSWER_COMMITTED)
		})
	}
	step("each process is killed under load", h.underLoad)
}

// The next two pause a service of the harbor. Each needs a new one, since a coordinator that has
// found a service slow asks it before the others, and they would then hold nothing.

func TestAServiceIsKilledBeforeItVotes(t *testing.T) {
	h := newTrial(t)
	h.pause(t, "customs")
	b, id := h.stall(t, services)
	h.processes["customs"].Kill()
	h.want(t, b, id, pb.Answer_ANSWER_ABORTED)
	check(t, h.start("customs"))
	h.checkBooks(t)
}

func TestAPrepareOutlivesItsAgentAndLandsAfterTheAbort(t *testing.T) {
	h := newTrial(t)
	resume := h.pause(t, "yard")
	b, id := h.stall(t, services)
	h.processes["yard-agent"].Kill()
	h.want(t, b, id, pb.Answer_ANSWER_ABORTED)
	resume()
	check(t, eventually(t.Context(), func() error {
		if _, err := h.ledgers["yard"](t.Context()); err != errHolding {
			return fmt.Errorf("the late prepare has not landed (%v)", err)
		}
		return nil
	}))
	check(t, h.start("yard-agent"))
	h.checkBooks(t)
}

func (h *trial) curl(t *testing.T) {
	script := string(regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(must(os.ReadFile("../../docs/guides/agent-http.md")))[1])
	out, err := exec.Command("sh", "-ec", strings.ReplaceAll(script, "harborline.sock", h.socket)).CombinedOutput()
	// Each comment shows what its line prints.
	var want string
	for _, comment := range regexp.MustCompile("# (.*\n)").FindAllStringSubmatch(script, -1) {
		want += strings.ReplaceAll(regexp.QuoteMeta(comment[1]), "…", "[-0-9a-f]+")
	}
	if err != nil || !regexp.MustCompile("^"+want+"$").Match(out) {
		t.Errorf("%v\n%swant\n%s", err, out, want)
	}
	h.committed = append(h.committed, "HL-7")
}

func (h *trial) underLoad(t *testing.T) {
	var desks sync.WaitGroup
	defer desks.Wait()
	load, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		desks.Go(func() {
			for ; load.Err() == nil; time.Sleep(2 * time.Millisecond) {
				b := h.next()
				b.Voyage, b.Customer = []string{"rotterdam", "singapore", "santos"}[rand.N(3)], []string{"acme", "birch", "cedar"}[rand.N(3)]
				if id, err := h.begin(load, b, services); err != nil {
					continue
				} else if _, err := h.finish(t.Context(), b, id); err != nil {
					t.Errorf("%s got no answer: %v", b.Name, err)
				}
			}
		})
	}
	progress := func() {
		target := h.commits() + 10
		check(t, eventually(t.Context(), func() error {
			if h.commits() < target {
				return errors.New("bookings have stopped committing")
			}
			return nil
		}))
	}
	for name, p := range h.processes {
		progress()
		t.Log("killing", name)
		p.Kill()
		check(t, h.start(name))
	}
	progress()
	t.Logf("%d of %d bookings committed", h.commits(), h.bookings.Load())
}
