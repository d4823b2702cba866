package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

// A fleet is one group, each acceptor a process, with the service "yard".
type fleet struct {
	shell
	size     int
	machines map[int]*exec.Cmd
	spare    []string // free addresses
}

const fleetStatus = "status -p admin.toml"

// newFleet deals the acceptors to any zones in turn.
func newFleet(t *testing.T, size int, zones ...string) *fleet {
	return newFleetWith(t, size, "", zones...)
}

// newFleetWith gives init some more flags.
func newFleetWith(t *testing.T, size int, flags string, zones ...string) *fleet {
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	s.ctx = ctx
	addresses := must(localcluster.FreeAddresses(size + 6))
	for i := 0; i < size && len(zones) > 0; i++ {
		addresses[i] += "@" + zones[i%len(zones)]
	}
	s.ok("init c --services yard,vessel --acceptors " + strings.Join(addresses[:size], ",") + " " + flags)
	// The service, the client and whoever watches the cluster have copies, as on machines of their own.
	for _, name := range []string{"services/yard.toml", "client.toml", "admin.toml"} {
		if err := os.WriteFile(filepath.Join(s.dir, filepath.Base(name)), must(os.ReadFile(filepath.Join(s.dir, "c", name))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c := &fleet{s, size, map[int]*exec.Cmd{}, addresses[size:]}
	t.Cleanup(func() {
		for id := range c.machines {
			c.kill(id)
		}
	})
	for id := range size {
		c.serve(id, "")
	}
	c.awaitCaughtUp()
	return c
}

// serve starts a machine, which unlike one of [shell.start] may stop by itself.
func (c *fleet) serve(id int, suffix string) {
	c.run(id, fmt.Sprintf("serve -p c/acceptor-%d%s/acceptor.toml", id, suffix))
}

func (c *fleet) run(id int, line string) {
	cmd := c.command(line)
	cmd.Stderr = must(os.Create(filepath.Join(c.dir, fmt.Sprintf("%d.log", id))))
	defer cmd.Stderr.(*os.File).Close()
	if err := cmd.Start(); err != nil {
		c.Fatal(err)
	}
	c.machines[id] = cmd
}

func (c *fleet) logOf(id int) string {
	return string(must(os.ReadFile(filepath.Join(c.dir, fmt.Sprintf("%d.log", id)))))
}

func (c *fleet) kill(id int) {
	_ = c.machines[id].Process.Kill()
	_ = c.machines[id].Wait()
	delete(c.machines, id)
}

func (c *fleet) signal(id int, sig syscall.Signal) { _ = c.machines[id].Process.Signal(sig) }

// try runs a command for at most a while, and returns all that it printed.
func (c *fleet) try(line string, limit time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	s := c.shell
	s.ctx = ctx
	cmd := s.command(line)
	cmd.Stderr = nil
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (c *fleet) awaitCaughtUp() {
	c.Helper()
	c.eventually(fleetStatus, fmt.Sprintf("%d of %[1]d acceptors are serving", c.size))
	for strings.Count(c.ok(fleetStatus+" --json"), `"missing_lists": 0`) < c.size {
		time.Sleep(100 * time.Millisecond)
	}
}

// commit returns the id of a transaction that its client was told had committed.
func (c *fleet) commit(client *keelwright.Client) keelwright.ID {
	c.Helper()
	for {
		id, err := client.Commit(c.ctx, op("yard", ""))
		if err == nil {
			return id
		} else if c.ctx.Err() != nil {
			c.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *fleet) mustStillBeCommitted(id keelwright.ID) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
	defer cancel()
	if outcome, _ := c.dial("client.toml").Lookup(ctx, id); outcome != keelwright.Committed {
		said, _ := c.try("tx --read-only -p admin.toml "+id.String(), 5*time.Second)
		c.Errorf("the client was told committed, and a lookup now says %v:\n%s", outcome, said)
	}
}
