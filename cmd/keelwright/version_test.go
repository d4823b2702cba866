package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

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

// docs/guides/upgrading.md: "A build refuses an unknown version, and changes nothing."
func TestAnArchiveInALaterPebbleFormatIsLeftAlone(t *testing.T) {
	c := newFleet(t, 3)
	stop := c.participate("yard.toml", nil)
	id := c.commit(c.dial("client.toml"))
	stop()
	// Restarts close the epoch, and then leave its list in the archives alone.
	for range 2 {
		for id := range 3 {
			c.kill(id)
			c.serve(id, "")
		}
		c.awaitCaughtUp()
		time.Sleep(6 * time.Second)
	}

	// Pebble keeps its format in the name of an empty file.
	marker := func(id int) string {
		return must(filepath.Glob(filepath.Join(c.dir, fmt.Sprintf("c/acceptor-%d/data/archive/marker.format-version.*", id))))[0]
	}
	var original [3]string
	for id := range 3 {
		c.kill(id)
		original[id] = marker(id)
		if err := os.Rename(original[id], strings.TrimSuffix(original[id], filepath.Ext(original[id]))+".099"); err != nil {
			t.Fatal(err)
		}
	}
	for id := range 3 {
		said, _ := c.try(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), 2*time.Second)
		if !strings.HasSuffix(marker(id), ".099") {
			t.Errorf("acceptor %d deleted its archive:\n%s", id, said)
		} else if err := os.Rename(marker(id), original[id]); err != nil { // as if the later build were back
			t.Fatal(err)
		}
	}
	for id := range 3 {
		c.serve(id, "")
	}
	c.eventually(fleetStatus, "3 of 3 acceptors are serving")
	c.mustStillBeCommitted(id)
}
