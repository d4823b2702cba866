package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAFailureSkipsOnlyWhatNeedsIt(t *testing.T) {
	broken := &job{name: "broken"}
	child := &job{name: "child", needs: []*job{broken}}
	jobs := []*job{broken, child, {name: "grandchild", needs: []*job{child}}, {name: "last", class: quiet}}
	runQueue(jobs, 2, nil, func(j *job) {
		if j == broken {
			j.err = errors.New("broken")
		}
	}, func(*job) {})
	for i, want := range []state{failed, skipped, skipped, passed} {
		if jobs[i].state != want {
			t.Errorf("%s ended in state %d, want %d", jobs[i].name, jobs[i].state, want)
		}
	}
	if report(jobs[1:], 0) == nil {
		t.Error("a run with a skipped job passed")
	}
}

func TestTimedJobsGetTheirCoresAndQuietOnesComeLast(t *testing.T) {
	built := &job{name: "build"}
	jobs := longestFirst([]*job{
		{name: "quiet", class: quiet, cores: 1, expected: usage{wall: 9}},
		{name: "short", class: timed, cores: 1, expected: usage{wall: 1}},
		{name: "wide", class: timed, cores: 3, expected: usage{wall: 2}},
		{name: "long", class: timed, cores: 2, expected: usage{wall: 3}},
		{name: "background", class: background, cores: 9, needs: []*job{built}},
		built,
	})
	for _, want := range [][]string{{"build", "long"}, {"wide", "short", "background"}, {"quiet"}} {
		var started []*job
		var names []string
		for j := next(jobs, 4, true); j != nil; j = next(jobs, 4, true) {
			j.state = running
			started, names = append(started, j), append(names, j.name)
		}
		if !slices.Equal(names, want) {
			t.Fatalf("started %v, want %v", names, want)
		}
		for _, j := range started {
			j.state = passed
		}
	}
}

func TestTimedJobsStartOneAtATimeAsTheMachineHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := []*job{{class: timed, cores: 3}, {class: timed, cores: 1}, {class: timed, cores: 1}}
		room, end := make(chan struct{}), make(chan struct{})
		defer close(end)
		var started atomic.Int32
		go runQueue(jobs, 6, room, func(*job) { started.Add(1); <-end }, func(*job) {})
		for want := range int32(len(jobs)) {
			if synctest.Wait(); started.Load() != want+1 {
				t.Errorf("%d jobs run after room for %d beyond half of the machine", started.Load(), want)
			}
			room <- struct{}{}
		}
	})
}

func TestEveryTestRunsOnceEvenIfThePlanOverlooksIt(t *testing.T) {
	tests := []string{"TestAPartOfTwoStatementsCostsLittle"}
	for i := range 100 {
		tests = append(tests, fmt.Sprint("Test", i))
	}
	p := planner{times: times{testKey("s", "Test7"): {wall: 500}}, cores: 4}
	p.crowdedAndQuiet(suite{name: "s", class: timed, program: p.build("s", &job{})}, tests)
	for _, test := range append(tests, "TestOverlooked") {
		runs := 0
		for _, j := range p.jobs[1:] {
			flag, pattern, _ := strings.Cut(j.command[4], "=")
			if regexp.MustCompile(pattern).MatchString(test) == (flag == "-test.run") {
				runs++
			}
		}
		if runs != 1 {
			t.Errorf("%s runs %d times", test, runs)
		}
	}
}

func TestAFailedJobShowsOnlyWhatFailed(t *testing.T) {
	output := []byte(`=== RUN   TestGood
    good_test.go:1: chatter
=== RUN   TestBad/case
    bad_test.go:2: the cause
--- FAIL: TestBad (0.00s)
    --- FAIL: TestBad/case (2.00s)
    --- PASS: TestBad/other (1.00s)
--- PASS: TestGood (1.50s)
panic: in the background
`)
	got := failures(output)
	if strings.Contains(got, "chatter") || !strings.Contains(got, "the cause") || !strings.Contains(got, "panic") {
		t.Errorf("shows:\n%s", got)
	}
	if got := gist(output); got != "| panic: in the background" {
		t.Errorf("its gist is %q", got)
	}
	if d := durations(output); d["TestBad"] != 3 || d["TestGood"] != 1.5 {
		t.Errorf("durations are %v", d)
	}
}

// The simulator has never run under the race detector: its goroutines share nothing.
func TestWhatSkipsTheRaceDetectorStartsNoGoroutine(t *testing.T) {
	t.Chdir("../..")
	read := 0
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		source := strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go")
		if err != nil || !source || !inVirtualTime.MatchString(path) || strings.HasPrefix(path, "verify/sim/") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		read++
		for node := range ast.Preorder(file) {
			if _, ok := node.(*ast.GoStmt); ok {
				t.Errorf("%s starts a goroutine, so its tests need the race detector: see inVirtualTime", path)
			}
		}
		return nil
	})
	if err != nil || read == 0 {
		t.Errorf("read %d files: %v", read, err)
	}
}
