package main

import "testing"

func TestPauseSaysWhetherItHeld(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	defer s.participate("c/services/yard.toml", nil)()
	const pause = "pause -p c/admin.toml "
	s.eventually(pause+"yard -- true", "The pause held")
	if out := s.ok(pause + "yard -- echo -n dump"); out != "dump" {
		t.Errorf("the output is %q, and not just the command's", out)
	}
	s.ok(pause+"--json yard -- true", `"held": true`, `"exit_status": 0`)
	s.fails(pause+"yard -- false", "the command failed: exit status 1")
	s.fails(pause+"--limit 100ms yard -- sleep 600", "killed after 100ms")
	must(s.dial("c/client.toml").Commit(s.ctx, op("yard", "")))
	s.ok("pause --help", "(default 5m0s)")
	s.fails(pause+"yard -- no-such-program", "not found")
	s.fails(pause+"yrad -- true", `the command was not run: no service named "yrad"`)
	s.fails(pause+"yard true", "then --")
}
