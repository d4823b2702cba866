package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/notrun"
)

// haproxy passes TCP, and nothing else, from each public address to its private one. Killing it cuts every connection.
func (s shell) haproxy(public, private []string) (kill func()) {
	program, err := exec.LookPath("haproxy")
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/haproxy")
	}
	notrun.SkipIf(s, err)
	config := "global\n maxconn 200\ndefaults\n mode tcp\n retries 0\n timeout connect 1s\n timeout client 30s\n timeout server 30s\n"
	for i := range public {
		config += fmt.Sprintf("listen acceptor-%d\n bind %s\n server only %s\n", i, public[i], private[i])
	}
	path := filepath.Join(s.dir, "haproxy.cfg")
	cmd := exec.CommandContext(s.ctx, program, "-db", "-f", path)
	if err := errors.Join(os.WriteFile(path, []byte(config), 0o600), cmd.Start()); err != nil {
		s.Fatal(err)
	}
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	s.Cleanup(kill)
	return kill
}

func TestAClusterWorksThroughHAProxy(t *testing.T) {
	s := newShell(t)
	public, private := s.found(3), []string{freeAddress(), freeAddress(), freeAddress()}
	kill := s.haproxy(public, private)
	serve := func(id int) *exec.Cmd {
		return s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml --listen %s", id, private[id]), nil)
	}
	first, _, _ := serve(0), serve(1), serve(2)
	defer s.participate("c/services/yard.toml", nil)()
	const status = "status -p c/admin.toml"
	s.eventually(status, "3 of 3 acceptors are serving")
	client := s.dial("c/client.toml")
	commits := func(when string) {
		s.await("a commit "+when, func() bool {
			_, err := client.Commit(s.ctx, op("yard", ""))
			return err == nil
		})
	}
	commits("at first")
	for _, want := range []string{"These are on TCP", "service/yard", "client/", "acceptor/"} {
		s.eventually(status, want)
	}

	kill()
	s.haproxy(public, private)
	commits("after the proxy's restart")
	s.terminate(first)
	commits("with an acceptor down")
	serve(0)
	s.eventually(status, "3 of 3 acceptors are serving")
}
