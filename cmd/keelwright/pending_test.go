package main

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

func TestFindingAndAbortingWhatIsStuck(t *testing.T) {
	s := newShell(t)
	s.ok("init c --services yard,customs --vote-deadline 4s --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ","))
	serve := func(id int) *exec.Cmd { return s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil) }
	acceptors := []*exec.Cmd{serve(0), serve(1), serve(2)}
	defer s.participate("c/services/yard.toml", nil)()
	defer s.participate("c/services/customs.toml", nil)()
	const admin = " -p c/admin.toml"
	s.eventually("status"+admin, "3 of 3")
	s.eventually("status"+admin, "1536   0, 1, 2\nyard     up")
	s.ok("pending"+admin, "No acceptor that answered has had a transaction undecided")
	s.ok("pending --json"+admin, `"transactions": []`)

	client := s.dial("c/client.toml")
	committed := must(client.Commit(s.ctx, op("yard", ""), op("customs", ""))).String()
	s.fails("abort "+committed+admin, "it committed")

	stuck := must(client.Begin(s.ctx, op("yard", ""), op("customs", "wait")))
	told := make(chan error, 1)
	go func() { told <- client.Submit(s.ctx, stuck) }()
	s.eventually("pending"+admin, "customs to vote")
	s.ok("pending --json"+admin, stuck.ID().String())
	s.ok("abort "+stuck.ID().String()+admin, "aborted: no service applies its part")
	if aborted, ok := errors.AsType[*keelwright.AbortedError](<-told); !ok || aborted.Service != "customs" || !strings.Contains(aborted.Reason, "operator") {
		t.Errorf("the client was told %v", aborted)
	}

	// One acceptor's word is no abort.
	undriven := must(client.Begin(s.ctx, op("yard", ""))).ID().String()
	s.terminate(acceptors[1])
	s.terminate(acceptors[2])
	s.fails("abort --timeout 500ms "+undriven+admin, "may have committed")
	serve(1)
	s.eventually("abort --json "+undriven+admin, `"outcome": "aborted"`)
}
