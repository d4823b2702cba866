//go:build unix

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// released is the oldest commit from which a running cluster can be upgraded. See docs/guides/upgrading.md.
const released = "aeb32630"

const root, appPackage = "../../..", "verify/e2e/upgrade/app"

// A build is a directory that has one commit's keelwright, app and library.
type build string

func (b build) program(name string) string { return filepath.Join(string(b), name) }

// compile leaves out the race detector, which would only check the earlier commit again, and slowly.
func compile(t *testing.T, source, version string) build {
	dir := t.TempDir()
	command(t, source, "go", "build", "-buildvcs=false", "-tags="+version, "-o", dir,
		"-ldflags=-X github.com/keelwright/keelwright/internal/buildinfo.version="+version,
		"./cmd/keelwright", "./"+appPackage, "./"+appPackage+"/testdata/library")
	return build(dir)
}

// checkOut returns a copy of a commit's source, to which it adds a package of the working tree.
func checkOut(t *testing.T, commit, addition string) string {
	if exec.Command("git", "cat-file", "-e", commit+"^{tree}").Run() != nil {
		t.Fatalf("this test needs git and the commit %s: in a shallow clone, run git fetch --unshallow", commit)
	}
	source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	command(t, root, "git", "archive", "-o", archive, commit)
	command(t, source, "tar", "-xf", archive)
	must(t, os.RemoveAll(filepath.Join(source, addition)))
	must(t, os.CopyFS(filepath.Join(source, addition), os.DirFS(filepath.Join(root, addition))))
	return source
}

func command(t *testing.T, dir string, args ...string) string {
	t.Helper()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = dir
	cmd.Env = append(cmd.Environ(), "GOWORK=") // each commit has its own workspace, or none
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
