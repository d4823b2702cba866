//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// docs/guides/upgrading.md says why these are the commits.
const (
	// oldestCompatible is the oldest build from which a running cluster can be upgraded.
	oldestCompatible = "aeb32630767600484a982947a759e541df75fb67"
	// lastIncompatible has the formats before today's. This build must refuse its data and its processes.
	lastIncompatible = "df0bf7aff9b945c2e12bd6887455d78f5775458e"
)

// errNoHistory means that this copy of the source cannot supply an earlier commit.
var errNoHistory = errors.New("this copy of the source lacks the history (in a shallow clone, run git fetch --unshallow)")

// buildEarlier builds an earlier commit's keelwright and audit in a new folder under dir, and returns
// that folder. The earlier audit plays the clients and services, so that they have that commit's SDK and stores.
func buildEarlier(commit, dir string) (string, error) {
	top, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil || exec.Command("git", "cat-file", "-e", commit+"^{tree}").Run() != nil {
		return "", fmt.Errorf("it needs git and the commit %.7s, and %w", commit, errNoHistory)
	}
	programs := filepath.Join(dir, "earlier")
	source, archive := filepath.Join(programs, "source"), filepath.Join(programs, "source", "source.tar")
	if err := os.MkdirAll(source, 0o777); err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	if err := runIn(strings.TrimSpace(string(top)), "git", "archive", "-o", archive, commit); err != nil {
		return "", err
	}
	if err := runIn(source, "tar", "-xf", archive); err != nil {
		return "", err
	}
	audit := "./verify/audit"
	if _, err := os.Stat(filepath.Join(source, audit)); err != nil {
		audit = "./audit" // where it was before the repository had several modules
	}
	if commit == lastIncompatible {
		if err := os.WriteFile(filepath.Join(source, audit, "reader.go"), []byte(readerSource), 0o666); err != nil {
			return "", err
		}
	}
	return programs, runIn(source, "go", "build", "-buildvcs=false", "-o", programs,
		"-ldflags=-X github.com/keelwright/keelwright/internal/buildinfo.version=earlier", "./cmd/keelwright", audit)
}

// readerSource gives an earlier audit one more role, which is to read the stores that this build refuses.
const (
	reader       = "reader"
	readerSource = `package main

import "os"

func init() {
	if os.Getenv(roleVariable) == "` + reader + `" {
		s, err := readSettings(".")
		must(err)
		(&rig{settings: s, dir: ".", record: newRecorder(".", "rig")}).readStores()
		os.Exit(0)
	}
}`
)

func runIn(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	cmd.Env = append(cmd.Environ(), "GOWORK=") // the earlier source has its own workspace, or none
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", program, strings.Join(args, " "), err, bytes.TrimSpace(out))
	}
	return nil
}
