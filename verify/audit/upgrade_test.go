//go:build linux

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// TestUpgrade moves a cluster and its users from the oldest compatible build to this one, under load.
func TestUpgrade(t *testing.T) {
	earlier, binary := buildBoth(t, oldestCompatible)
	sc := scenarios[slices.IndexFunc(scenarios, func(sc scenario) bool { return sc.name == "upgrade" })]
	playFrom(t, earlier, binary, sc)
}

// TestAnIncompatibleBuildIsRefused tries this build on a loaded cluster whose formats it does not read. Its acceptor and its
// embedded store must leave that cluster's data as it is, it must say of each acceptor why they do not talk, and every promise must hold.
func TestAnIncompatibleBuildIsRefused(t *testing.T) {
	earlier, binary := buildBoth(t, lastIncompatible)
	playFrom(t, earlier, filepath.Join(earlier, "keelwright"), scenario{"refused-upgrade", upgraded(settings{Rate: 200, StaysEarlier: true}), func(r *rig) {
		r.current[inspector] = false
		name := r.anyOf(r.acceptors)
		r.kill(name)
		before := readTree(t, r.disk(name))
		for _, command := range [][]string{{"serve"}, {"serve", "--rejoin-if-empty"}, {"rejoin"}} {
			_, err := r.runWith(binary, append(command, "--profile", r.profiles[name])...)
			if err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
				t.Errorf("%s on the earlier build's data: %v", command, err)
			}
		}
		if !maps.Equal(before, readTree(t, r.disk(name))) {
			t.Error("the data that was refused has changed")
		}

		// On an empty disk it starts, and meets the others.
		must(os.Rename(r.disk(name), r.disk(name)+".kept"))
		mixed := r.spawn("mixed", true, exec.Command(binary, "serve", "--rejoin-if-empty", "--profile", r.profiles[name]))
		r.await("it to say why they do not talk", func() bool {
			others := slices.DeleteFunc(slices.Clone(r.acceptors), func(other string) bool { return other == name })
			return !slices.ContainsFunc(others, func(node string) bool { return !strings.Contains(r.log("mixed"), node+" is from before release 0.2.0") })
		})
		mixed.signal(syscall.SIGKILL)
		<-mixed.done
		if strings.Contains(r.log("mixed"), "msg=serving") {
			t.Error("it served among acceptors of the earlier build")
		}
		if _, err := r.run("serve", "--profile", r.profiles[name]); err == nil || !strings.Contains(err.Error(), "format") {
			t.Errorf("the earlier build on this one's data: %v", err)
		}

		must(os.RemoveAll(r.disk(name)))
		must(os.Rename(r.disk(name)+".kept", r.disk(name)))
		r.start(name)
		r.awaitSlack()

		// One store has crashed, and the other has been closed.
		r.kill("customs")
		r.stop("yard")
		for _, service := range []string{"customs", "yard"} {
			dir := filepath.Join(r.dir, service)
			before := readTree(t, dir)
			st, err := openEmbedded(r.dir, service)
			if err == nil {
				st.Close()
			}
			if err == nil || !strings.Contains(err.Error(), "keelwright upgrade-store") {
				t.Errorf("opening the earlier build's %s: %v", service, err)
			}
			if len(before) == 0 || !maps.Equal(before, readTree(t, dir)) {
				t.Errorf("the store of %s was refused, and has changed", service)
			}
		}
		r.start("customs", "yard")
	}})
}

// readTree returns the contents of every file under a directory.
func readTree(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	})
	if err != nil {
		t.Error(err)
	}
	return files
}

// buildBoth returns the folder of a commit's programs, and this build's keelwright.
func buildBoth(t *testing.T, commit string) (earlier, binary string) {
	earlier, err := buildEarlier(commit, t.TempDir())
	if errors.Is(err, errNoHistory) {
		notRun(t, err)
	} else if err != nil {
		t.Fatal(err)
	}
	if binary, err = build(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	return earlier, binary
}

func playFrom(t *testing.T, earlier, binary string, sc scenario) {
	dir, err := os.MkdirTemp("", "keelwright-audit-") // kept if the test fails
	if err != nil {
		t.Fatal(err)
	}
	s := sc.complete(freshSeed(), 0)
	s.Earlier = earlier
	play(binary, dir, s, sc.script)
	report, passed := judge(dir)
	if !passed {
		t.Fatal(report)
	}
	t.Log(report)
	os.RemoveAll(dir)
}

// notRun skips a test, and says so where it will be seen, since go test hides a skipped test's output.
// That is scripts/test's list, or else the terminal. With neither, the test fails.
func notRun(t *testing.T, why error) {
	line := fmt.Sprintf("NOT RUN: %s: %v.", t.Name(), why)
	for _, path := range []string{os.Getenv("KEELWRIGHT_NOT_RUN"), "/dev/tty"} {
		if f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err == nil {
			fmt.Fprintln(f, line)
			f.Close()
			t.Skip(line)
		}
	}
	t.Fatal(line, "Run scripts/test, which reports that and goes on.")
}
