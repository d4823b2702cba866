package main

import (
	"encoding/json"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/buildinfo"
)

func TestVersionOfTheCommandAndOfAnAcceptor(t *testing.T) {
	s := newShell(t)
	s.ok("version", "keelwright devel (commit ", runtime.Version())
	s.ok("--version", s.ok("version"))
	var info buildinfo.Info
	if err := json.Unmarshal([]byte(s.ok("version --json")), &info); err != nil || info.Version != "devel" || info.Platform != runtime.GOOS+"/"+runtime.GOARCH {
		t.Errorf("version --json gave %+v, %v", info, err)
	}

	s.found(3)
	s.start("serve --profile c/acceptor-0/acceptor.toml", nil)
	s.eventually("status --profile c/admin.toml --json", `"version": "devel"`)
	s.eventually("status --profile c/admin.toml", "  devel\n")
}

func TestWindowsIsToldWhatCannotWorkThere(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, refused := range map[string]bool{
		"init c --acceptors 127.0.0.1:1": true, "serve": true, "dev": true, "issue": true, "conform library -- true": true,
		"serve --help": false, "version": false, "status": false,
	} {
		root := rootCommand()
		refuseUnsupported(root, "windows")
		root.SetArgs(strings.Fields(line))
		root.SetOut(io.Discard)
		if err := root.Execute(); refused != (err != nil && strings.Contains(err.Error(), "does not work on Windows")) {
			t.Errorf("keelwright %s: %v", line, err)
		}
	}
	for _, name := range windowsCommands {
		if _, _, err := rootCommand().Find([]string{name}); err != nil {
			t.Error(err)
		}
	}
}
