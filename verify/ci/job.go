package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// A class says how a job shares the machine.
type class int

const (
	// A preparing job installs or builds what others wait for.
	preparing class = iota
	// A background job cannot fail for want of CPU, so it takes whatever the others leave.
	background
	// A timed job has real deadlines. It starts after all preparing jobs have, once the machine has room for it.
	timed
	// A quiet job is upset by other tests' use of the disk, so it starts once all other kinds have ended.
	quiet
)

func (c class) hasDeadlines() bool { return c >= timed }

type state int

const (
	waiting state = iota
	running
	passed
	failed
	skipped // something that it needs has failed
)

// A job is one command.
type job struct {
	name     string
	dir      string
	command  []string
	needs    []*job
	class    class
	expected usage   // by the record
	cores    float64 // set aside for it, if it has deadlines
	first    bool    // its rules about time allow nothing for a crowded machine, so other timed jobs give way to it
	suite    string  // under which the times of its tests are recorded, if it runs Go tests

	state     state
	err       error
	output    []byte
	wall, cpu time.Duration
}

// execute runs the command, and keeps its output in a file too.
func (j *job) execute(ctx context.Context, logs string) {
	log, err := os.Create(filepath.Join(logs, strings.NewReplacer("/", "-", " ", "_").Replace(j.name)+".log"))
	if err != nil {
		j.err = err
		return
	}
	defer log.Close()

	command := j.command
	switch {
	case j.class == background:
		command = append([]string{absolute("scripts/idle")}, command...)
	case j.class == timed && !j.first:
		command = append([]string{"nice", "-n", "10"}, command...)
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	if !j.class.hasDeadlines() {
		cmd.Env = append(cmd.Environ(), "GOGC=400") // they keep little and allocate much
	} else { // a test's compilers give way to other tests' clusters
		cmd.Env = append(cmd.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -toolexec=nice")
	}
	began := time.Now()
	j.err = cmd.Run()
	j.wall = time.Since(began)
	if cmd.ProcessState != nil {
		j.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	j.output, _ = os.ReadFile(log.Name())
}

func (j *job) summary() string {
	verdict := map[state]string{passed: "ok", failed: "FAIL", skipped: "SKIP"}[j.state]
	return fmt.Sprintf("%-4s  %4.0f s wall  %5.0f s CPU  %s", verdict, j.wall.Seconds(), j.cpu.Seconds(), j.name)
}

// withNeeds returns the jobs whose names match, and all that they need, in their order.
func withNeeds(jobs []*job, wanted *regexp.Regexp) (chosen []*job) {
	keep := map[*job]bool{}
	var add func(*job)
	add = func(j *job) {
		keep[j] = true
		for _, need := range j.needs {
			add(need)
		}
	}
	for _, j := range jobs {
		if wanted.MatchString(j.name) {
			add(j)
		}
	}
	for _, j := range jobs {
		if keep[j] {
			chosen = append(chosen, j)
		}
	}
	return chosen
}

// absolute resolves a path from the root of the repository, which is where this program runs.
func absolute(path string) string {
	root, _ := os.Getwd()
	return filepath.Join(root, path)
}
