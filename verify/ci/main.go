// Command ci runs the jobs of scripts/test from one queue, and prints the wall and CPU time of each.
// Run it through that script, which prepares its environment. journal/ci.md says why it works as it does.
//
// With -record it also rewrites times.tsv, from which later runs plan.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
	"time"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(1)
	}
}

func run() error {
	programs := flag.String("programs", "", "a `directory` for the programs that the jobs build")
	logs := flag.String("logs", "", "a `directory` for each job's output")
	only := flag.String("only", "", "run just the jobs whose names match this `regexp`, and those that they need")
	record := flag.Bool("record", false, "save this run's times in "+timesFile)
	flag.Parse()
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	recorded, err := readTimes(timesFile)
	if err != nil {
		return err
	}
	p := planner{programs: *programs, times: recorded, cores: runtime.NumCPU()}
	jobs, err := p.plan()
	if err != nil {
		return err
	}
	if jobs = withNeeds(jobs, wanted); len(jobs) == 0 {
		return fmt.Errorf("no job's name matches %q", *only)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began := time.Now()
	runQueue(jobs, float64(p.cores), whenRoomy(), func(j *job) { j.execute(ctx, *logs) }, func(j *job) {
		fmt.Printf("%4.0f s  %s\n", time.Since(began).Seconds(), j.summary())
	})
	if *record {
		recorded.update(jobs)
		if err := recorded.write(timesFile); err != nil {
			return err
		}
	}
	return report(jobs, time.Since(began))
}

// report prints what the failed jobs said, and then the totals.
func report(jobs []*job, wall time.Duration) error {
	var cpu time.Duration
	var bad []*job
	for _, j := range jobs {
		cpu += j.cpu
		if j.state != passed {
			bad = append(bad, j)
		}
	}
	for _, j := range bad {
		if j.state == failed {
			fmt.Printf("\n== %s: %v\n%s", j.name, j.err, failures(j.output))
		}
	}
	for _, j := range jobs {
		for _, line := range notRunLine.FindAll(j.output, -1) {
			fmt.Printf("%s\n", line)
		}
	}
	fmt.Printf("\nThe jobs took %.0f s, and %.0f s of CPU.\n", wall.Seconds(), cpu.Seconds())
	for _, j := range bad {
		fmt.Println(j.summary(), gist(j.output))
	}
	fmt.Printf("jobs: %d passed, %d failed\n", len(jobs)-len(bad), len(bad))
	if len(bad) > 0 {
		return fmt.Errorf("%d jobs did not pass", len(bad))
	}
	return nil
}
