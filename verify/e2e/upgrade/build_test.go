//go:build unix

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// released is the oldest commit from which a running cluster can be upgraded. See docs/guides/releasing.md.
const released = "28b0bb78"

const latestRelease = "9d016a19"

const root, appPackage = "../../..", "verify/e2e/upgrade/app"

// A build is a directory that has one commit's keelwright, app, library and quays.
type build string

func (b build) program(name string) string { return filepath.Join(string(b), name) }

// compile leaves out the race detector, which would only check the earlier commit again, and slowly.
func compile(t *testing.T, source, version string) build {
	dir := t.TempDir()
	command(t, source, "go", "build", "-buildvcs=false", "-tags="+version, "-o", dir,
		"-ldflags=-X github.com/keelwright/keelwright/internal/buildinfo.version="+version, "./cmd/keelwright", "./"+appPackage, "./"+appPackage+"/testdata/library", "./"+appPackage+"/testdata/quays")
	return build(dir)
}

// oldAndCurrent compiles the release and the working tree. The process that runs a marked test again takes its parent's.
func oldAndCurrent(t *testing.T) (old, current build) {
	const variable = "KEELWRIGHT_TEST_UPGRADE_BUILDS"
	if both := filepath.SplitList(os.Getenv(variable)); len(both) == 2 {
		return build(both[0]), build(both[1])
	}
	old, current = compile(t, checkOut(t, released, appPackage), "old"), compile(t, root, "current")
	must(t, os.Setenv(variable, string(old)+string(filepath.ListSeparator)+string(current)))
	t.Cleanup(func() { os.Unsetenv(variable) })
	return old, current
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
