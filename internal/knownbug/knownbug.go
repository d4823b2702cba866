// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Call [Fails] or [MayFail] first in the test, or in the subtest that shows the bug. The rest of it
// then runs in a process of its own, and is reported as skipped with the bug's id. A control belongs
// outside the marked part, so that it still has to pass.
//
// To see the failure itself, set KEELWRIGHT_SHOW_BUGS=1. The README lists the open bugs, and
// journal/bugs has a file for each.
package knownbug

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// showBugs runs the marked tests as any others, to show their failures; there is no gain to measure. It is off
// so that open bugs do not fail a run. Set it while you fix one. journal/bugs/README.md lists them.
const showBugs = "KEELWRIGHT_SHOW_BUGS"

// Fails marks a test that fails in every run. If it passes, the run fails and says to remove the mark.
func Fails(t *testing.T, id string) {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return
	}
	output, verdict := runAlone(t)
	switch verdict {
	case "FAIL":
		t.Skipf("known bug %s: failed, as expected\n%s", id, output)
	case "SKIP":
		t.Skipf("known bug %s: the test cannot run here\n%s", id, output)
	case "PASS":
		t.Fatalf("this test of known bug %s now passes: remove its mark, and the bug from the known issues", id)
	default:
		t.Fatalf("this test of known bug %s gave no verdict:\n%s", id, output)
	}
}

// MayFail marks a test whose failure depends on timing. It never fails the run.
func MayFail(t *testing.T, id string) {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return
	}
	output, verdict := runAlone(t)
	t.Skipf("known bug %s, which depends on timing: this run's verdict was %q\n%s", id, verdict, output)
}

// runAlone runs t again without its mark. The verdict is PASS, FAIL or SKIP, or empty if there was none.
func runAlone(t *testing.T) (output []byte, verdict string) {
	var pattern []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(name)+"$")
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(pattern, "/"), fmt.Sprint("-test.short=", testing.Short())}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.Command(program, args...)
	child.Env = append(os.Environ(), showBugs+"=1", "KEELWRIGHT_KEPT=") // an expected failure keeps no databases
	// A file, since a pipe could be held open by a server that the test left, or be read too late by a starved process.
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	child.Stdout, child.Stderr = log, log
	_ = child.Run() // the verdict is in its output
	if output, err = os.ReadFile(log.Name()); err != nil {
		t.Fatal(err)
	}
	if found := regexp.MustCompile(`(?m)^ *--- (\w+): ` + regexp.QuoteMeta(t.Name()) + ` \(`).FindSubmatch(output); found != nil {
		verdict = string(found[1])
	}
	// Whatever reads this run's output must not take the other run's verdicts for its own.
	return append([]byte("| "), bytes.ReplaceAll(bytes.TrimSpace(output), []byte("\n"), []byte("\n| "))...), verdict
}
