//go:build linux

// Audit checks Keelwright's promises from outside. It runs the unmodified binary behind a proxy,
// with clients and participants of its own, hurts them all under load, and holds the record of
// what they saw to what the documents say. It imports only the public packages, and shares no
// code with the lab. verify/audit/promises.md lists the promises.
//
//	go run ./verify/audit                      # every scenario, with fresh seeds
//	go run ./verify/audit -run chaos -seed 42  # the same faults again; the timing will differ
//	go run ./verify/audit -sample              # what scripts/test runs
//	go run ./verify/audit -check DIR           # check a kept record
package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// The audit runs itself as each client and participant, in the run's directory.
const (
	roleVariable = "KEELWRIGHT_AUDIT_ROLE"
	seedVariable = "KEELWRIGHT_AUDIT_SEED"
)

func main() {
	run := auditAll
	if os.Getenv(roleVariable) != "" {
		run = playRole
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func playRole() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	s, err := readSettings(".")
	if err != nil {
		return err
	}
	name := os.Getenv(roleVariable)
	if name == spinner {
		spin(ctx)
		return nil
	}
	if name == guest {
		return execWithoutAIO(os.Args[1:])
	}
	if name == hypervisor {
		return keepImage()
	}
	if service, ok := strings.CutSuffix(name, straySuffix); ok {
		return serveAstray(ctx, s, service, newRecorder(".", name))
	}
	if s.isShard(name) {
		return serveShard(ctx, s, newRecorder(".", name))
	}
	if service, ok := s.serviceOf(name); ok {
		return serve(ctx, s, name, newRecorder(".", service))
	}
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		return err
	}
	return runClient(ctx, s, seed, newRecorder(".", name))
}

func auditAll() error {
	pattern := flag.String("run", "", "run only the scenarios that match this `regexp`")
	seed := flag.Uint64("seed", 0, "the seed; by default a fresh one for each scenario")
	rate := flag.Int("rate", 600, "transactions a second in each scenario")
	parallel := flag.Int("parallel", 4, "scenarios to run at once")
	binary := flag.String("binary", "", "the keelwright `binary`; by default it is built")
	from := flag.String("from", oldestCompatible, "the `commit` from which the upgrades start")
	earlier := flag.String("earlier", "", "a `directory` with that commit's keelwright and audit; by default they are built")
	kept := flag.String("check", "", "only check the record in this `directory`")
	// -keep lets -check judge a run again; that gain was not measured. It is off because the records take room.
	// Turn it on before you change a rule. See journal/audit-findings.md.
	keep := flag.Bool("keep", false, "keep the records of scenarios that pass too")
	list := flag.Bool("list", false, "only print the names of the scenarios")
	onlySample := flag.Bool("sample", false, "run only the scenarios that scripts/test does, with its seed and rate")
	flag.Parse()
	scenarios := scenarios
	if *onlySample {
		scenarios, *seed = nil, cmp.Or(*seed, sampleSeed)
		for _, name := range sample {
			sc := scenarioNamed(name)
			sc.Rate = cmp.Or(sc.Rate, *rate) / sampleShare
			scenarios = append(scenarios, sc)
		}
	}
	if *list {
		for _, sc := range scenarios {
			fmt.Println(sc.name)
		}
		return nil
	}
	if *kept != "" {
		report, passed := judge(*kept)
		if fmt.Print(report); !passed {
			return errors.New("the record breaks a promise")
		}
		return nil
	}
	selected, err := regexp.Compile(*pattern)
	if err != nil {
		return err
	}
	root, err := os.MkdirTemp("", "keelwright-audit-")
	if err != nil {
		return err
	}
	if *binary == "" {
		*binary, err = build(root)
	} else {
		*binary, err = filepath.Abs(*binary)
	}
	if err != nil {
		return err
	}

	self, err := os.Executable()
	if err != nil {
		return err
	}

	var noEarlier error
	if *earlier != "" {
		*earlier, noEarlier = filepath.Abs(*earlier)
	} else if slices.ContainsFunc(scenarios, func(sc scenario) bool { return sc.StartsEarlier && selected.MatchString(sc.name) }) {
		*earlier, noEarlier = buildEarlier(*from, root)
	}
	if noEarlier != nil && !errors.Is(noEarlier, errNoHistory) {
		return noEarlier
	}

	var withClocks string
	if slices.ContainsFunc(scenarios, func(sc scenario) bool { return sc.JumpingClocks && selected.MatchString(sc.name) }) {
		if withClocks, err = buildWithClocks(root); err != nil {
			return err
		}
	}

	var runs errgroup.Group
	var failed, marked atomic.Int32
	runs.SetLimit(*parallel)
	total, leftOut := 0, 0
	for _, sc := range scenarios {
		if !selected.MatchString(sc.name) {
			continue
		}
		lack := sc.lack()
		if sc.StartsEarlier {
			lack = cmp.Or(lack, noEarlier)
		}
		if lack != nil {
			fmt.Printf("NOT RUN: %s: %v.\n", sc.name, lack)
			leftOut++
			continue
		}
		total++
		runs.Go(func() error {
			dir, s := filepath.Join(root, sc.name), sc.complete(cmp.Or(*seed, freshSeed()), *rate)
			s.Earlier, s.WithClocks = *earlier, withClocks
			fmt.Printf("run  %s, seed %d\n", sc.name, s.Seed)
			play(*binary, dir, s, sc.script)
			// In a process of its own, or it would stall the proxies of the other scenarios.
			report, err := exec.Command(self, "-check", dir).CombinedOutput()
			passed := err == nil
			if fmt.Printf("%s", report); !passed {
				failed.Add(1)
			} else if bytes.Contains(report, []byte(knownLabel)) {
				marked.Add(1)
			}
			if !passed || *keep {
				return nil
			}
			return os.RemoveAll(dir)
		})
	}
	switch err := runs.Wait(); {
	case err != nil:
		return err
	case total == 0 && leftOut > 0 && (!*onlySample || os.Getenv("CI") != ""): // elsewhere, scripts/test only reports those
		return errors.Join(errors.New("no scenario could be run"), os.RemoveAll(root))
	case total+leftOut == 0:
		return fmt.Errorf("no scenario matches %q", *pattern)
	case failed.Load() > 0:
		return fmt.Errorf("%d of %d scenarios failed; their records, logs and disks are in %s", failed.Load(), total, root)
	}
	fmt.Printf("%d scenarios kept every promise, and %d showed only known bugs.\n", total-int(marked.Load()), marked.Load())
	if leftOut > 0 {
		fmt.Printf("%d were NOT RUN.\n", leftOut)
	}
	if *keep {
		fmt.Println("Their records are in", root)
		return nil
	}
	return os.RemoveAll(root)
}

func freshSeed() uint64 { return 1 + uint64(rand.Uint32()) }

// complete fills in what a scenario leaves to the defaults.
func (sc scenario) complete(seed uint64, rate int) settings {
	s := sc.settings
	s.Scenario, s.Seed, s.Rate = sc.name, seed, cmp.Or(s.Rate, rate)
	s.Acceptors = cmp.Or(s.Acceptors, 3)
	s.Retention = cmp.Or(s.Retention, time.Hour)
	s.Weather = weather{Loss: 0.05, Repeat: 0.01, Jitter: 2 * time.Millisecond, Delay: s.Weather.Delay, Forge: s.Weather.Forge}
	if s.Stores == nil {
		s.Stores = map[string]string{"billing": "plain", "customs": "embedded", "vessel": "plain", "yard": "embedded"}
	}
	if s.Stores[s.services()[0]] == library {
		s.Ports = freePorts(s.services())
	}
	return s
}

func build(dir string) (string, error) {
	binary := filepath.Join(dir, "keelwright")
	if out, err := exec.Command("go", "build", "-o", binary, "github.com/keelwright/keelwright/cmd/keelwright").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building keelwright: %w\n%s", err, out)
	}
	return binary, nil
}

func readSettings(dir string) (s settings, err error) {
	err = readLines(filepath.Join(dir, "settings.json"), func(read settings) { s = read })
	return s, err
}

// judge checks the record of one run, and reports its counts and a few of each kind of violation.
func judge(dir string) (report string, passed bool) {
	s, err := readSettings(dir)
	events, err2 := readRecord(dir)
	if err := errors.Join(err, err2); err != nil {
		return fmt.Sprintf("FAIL %s: %v\n", dir, err), false
	}
	v := check(events, s)
	fresh, known := sortOut(s.Scenario, v.violations)
	passed = len(fresh) == 0
	for waits, bug := range countedBugs {
		if n := v.counts[waits]; n > 0 {
			known[bug] += n
		}
	}

	var b strings.Builder
	fmt.Fprintf(&b, "%s %s, seed %d: with a majority, the slowest lock took %v and the slowest answer %v\n    ",
		map[bool]string{true: "ok  ", false: "FAIL"}[passed], s.Scenario, s.Seed,
		v.slowestLock.Round(time.Millisecond), v.slowestAnswer.Round(time.Millisecond))
	for _, what := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(&b, " %s %d;", what, v.counts[what])
	}
	b.WriteString("\n")
	broken := map[string]int{}
	for _, bug := range slices.Sorted(maps.Keys(known)) {
		fmt.Fprintf(&b, "     %s %s: %d violations\n", knownLabel, bug, known[bug])
	}
	for _, x := range fresh {
		if broken[x.promise]++; broken[x.promise] <= 3 {
			fmt.Fprintf(&b, "     %s: %s %s\n", x.promise, x.tx, x.detail)
		}
	}
	if !passed {
		fmt.Fprintf(&b, "     violations: %v in %s\n", broken, dir)
	}
	return b.String(), passed
}
