package docs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestTheTutorial(t *testing.T) { follow(t, readPage(t, root+"/docs/start.md").blocks) }

// follow does what a reader of docs/start.md does, in one shell. It runs each "sh" block,
// saves each "go" block under the name given before it, and expects each "text" block to be all
// that the block before it printed. A "…" there matches anything within a line.
func follow(t *testing.T, blocks []block) {
	dir := t.TempDir()
	outputOf := func(i int) string { return filepath.Join(dir, fmt.Sprint("output-", i)) }

	var script strings.Builder
	for i, b := range blocks {
		switch name := regexp.MustCompile("Save this as `(.+)`").FindStringSubmatch(b.lead); {
		case b.language == "sh":
			fmt.Fprintf(&script, "{\n%s} >'%s'\n", b.text, outputOf(i))
		case b.language == "go" && name != nil:
			fmt.Fprintf(&script, "cat >%s <<'END'\n%sEND\n", name[1], b.text)
		case b.language != "text":
			t.Fatalf("the test does not know what to do with this block:\n%s", b.text)
		}
	}
	if trace, err := runScript(t, dir, script.String()); err != nil {
		t.Fatalf("%v, after:\n%s", err, trace)
	}

	compared := 0
	for i, b := range blocks {
		if b.language != "text" {
			continue
		}
		got, err := os.ReadFile(outputOf(i - 1))
		want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(b.text), "…", ".*") + "$")
		if err != nil || !want.Match(got) {
			t.Errorf("%sprinted:\n%s(error: %v) but the page shows:\n%s", blocks[i-1].text, got, err, b.text)
		}
		compared++
	}
	if compared == 0 {
		t.Error("the page shows no output")
	}
}

// runScript stops at the first command that fails, and leaves no process behind. It returns the
// commands that ran, with what they wrote to standard error.
func runScript(t *testing.T, dir, script string) ([]byte, error) {
	trace, err := os.Create(filepath.Join(dir, "trace"))
	if err != nil {
		return nil, err
	}
	defer trace.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // enough to compile with an empty cache
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-exc", script)
	shell.Dir, shell.Stderr = root, trace
	shell.Env = append(os.Environ(), "TMPDIR="+dir, "KEELWRIGHT_PROFILE=")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err = shell.Start(); err == nil {
		err = shell.Wait()
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // it fails if none is left
	}
	text, _ := os.ReadFile(trace.Name())
	return text, err
}

// The tutorial says that a caller who did not hear its answer can send the same order again. This follows the
// page, but while the majority is down it sends order-4, which has been booked, in place of order-5.
func TestTheTutorialsClientDoesNotDenyAnOrderThatWasBooked(t *testing.T) {
	dir := t.TempDir()
	output := filepath.Join(dir, "repeat")
	var script strings.Builder
	for _, b := range readPage(t, root+"/docs/start.md").blocks {
		switch name := regexp.MustCompile("Save this as `(.+)`").FindStringSubmatch(b.lead); {
		case b.language == "sh" && strings.Contains(b.text, "'^0 of 3'"):
			script.WriteString(strings.Replace(b.text, "bin/book order-5 1", fmt.Sprintf("bin/book order-4 1 >'%s'", output), 1))
		case b.language == "sh":
			script.WriteString(b.text)
		case b.language == "go" && name != nil:
			fmt.Fprintf(&script, "cat >%s <<'END'\n%sEND\n", name[1], b.text)
		}
	}
	if trace, err := runScript(t, dir, script.String()); err != nil {
		t.Fatalf("%v, after:\n%s", err, trace)
	}
	if got, err := os.ReadFile(output); err != nil || strings.HasPrefix(string(got), "not booked") {
		t.Errorf("order-4 has been booked and charged, and its repeat printed %q (error: %v)", got, err)
	}
}
