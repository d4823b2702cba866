package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

var (
	// inVirtualTime matches the packages whose tests have no deadline, and whose code has no goroutine that shares
	// anything. They run in the background, and without the race detector, which makes them five times slower.
	inVirtualTime = regexp.MustCompile(`^(internal/protocol|verify/(sim|model))(/|$)`)
	// needsQuiet matches the tests that a crowded machine would fail. There a part is so slow that its cost includes
	// some of the store's periodic work, and a queue of sixteen for one row outlasts a call's eight tries.
	needsQuiet = regexp.MustCompile(`^(TestAPartOfTwoStatementsCosts|TestCallersWhoWantTheSameRowsAllCommit|` +
		`TestJoinedReservationsSellEachSlotOnceThroughFaults|` + // a service must restart within a lease
		`TestLocksAreReleasedInTimeThoughARowHasManyVersions)`) // this one times scans of two million row versions
)

const (
	// headroom is the cores that a timed job gets for each that it keeps busy on average.
	headroom = 1.25
	// leastCores is what a timed job gets however little it uses on average, since its use comes in bursts.
	leastCores = 1.1
	// leastCoresIfFirst is that for a job whose rules allow nothing for a crowded machine.
	leastCoresIfFirst = 2
	// testsAtOnce bounds a process's parallel tests, many of which run a cluster and a database.
	testsAtOnce = 3
)

// A planner lists the jobs.
type planner struct {
	programs string
	times    times
	cores    int
	jobs     []*job
}

func (p *planner) add(j job) *job {
	j.expected = cmp.Or(j.expected, p.times[j.name], usage{wall: sliceSeconds, cpu: sliceSeconds})
	wanted := headroom * j.expected.cpu / j.expected.wall
	if j.class == timed { // one that uses more is compiling, and the machine would have to empty before it began
		wanted = min(wanted, float64(p.cores)/2)
	}
	j.cores = max(j.cores, leastCores, wanted)
	if j.first {
		j.cores = max(j.cores, leastCoresIfFirst)
	}
	p.jobs = append(p.jobs, &j)
	return &j
}

// script adds a function of scripts/job.
func (p *planner) script(function string, class class, needs ...*job) *job {
	name := strings.ReplaceAll(function, "_", " ")
	return p.add(job{name: name, command: []string{"scripts/job", function}, class: class, needs: needs})
}

func (p *planner) plan() ([]*job, error) {
	installed := p.script("install", preparing)
	forLibraries := p.script("install_for_libraries", preparing, installed)
	// Tests build programs too, and these two spare each of them from compiling everything.
	compiled := p.add(job{name: "compile", command: []string{"go", "build", "work"}})
	compiledForRace := p.add(job{name: "compile for races", command: strings.Fields("go build -race work")})
	helm := p.script("helm", preparing)
	// Several packages' tests would otherwise build these at the same time, in the same folders.
	java := p.add(job{name: "build Java", command: []string{"sdk/java/prepare"}, needs: []*job{forLibraries}})
	typeScript := p.add(job{name: "build TypeScript", command: []string{"sdk/typescript/prepare"}})

	tools := []*job{installed, forLibraries, compiled, java, typeScript}
	for _, language := range []string{"java", "python", "typescript"} { // each runs two clusters at once
		name := "sdk/" + language
		p.add(job{name: name, command: []string{name + "/test"}, class: timed, needs: tools, cores: 3, first: true})
	}
	if err := p.goTests(compiled, compiledForRace, helm, tools); err != nil {
		return nil, err
	}
	if err := p.audit(tools); err != nil {
		return nil, err
	}
	p.etcdBaseline(tools)

	// Background jobs that nothing waits for would only slow down those that something does.
	started := []*job{compiled, compiledForRace}
	for _, function := range []string{"vet", "staticcheck", "modules", "actionlint", "other_systems"} {
		p.script(function, background, started...)
	}
	p.add(job{
		name: "planted bugs in virtual time", class: background, needs: started,
		command: strings.Fields("go run ./verify/mutants -clock virtual"),
	})
	p.add(job{
		name: "planted bugs in real time", class: timed, needs: tools,
		command: strings.Fields("go run ./verify/mutants -clock real -parallel 3"),
	})
	return p.jobs, nil
}

// goTests adds every Go test: under the race detector, unless it is in virtual time or its file says "!race".
func (p *planner) goTests(compiled, compiledForRace, helm *job, tools []*job) error {
	withRace, err := testsByPackage("-race")
	if err != nil {
		return err
	}
	withoutRace, err := testsByPackage()
	if err != nil {
		return err
	}
	for _, dir := range slices.Sorted(maps.Keys(withoutRace)) {
		if inVirtualTime.MatchString(dir) {
			p.suite(suite{name: dir, dir: dir, class: background, program: p.build(dir, compiled)}, withoutRace[dir], nil)
			continue
		}
		heavy := without(withoutRace[dir], withRace[dir])
		if len(heavy) > 0 {
			s := suite{name: dir + " without races", dir: dir, class: timed, needs: tools, named: true}
			s.program = p.build(dir, compiled)
			switch dir {
			case "verify/fleet":
				s.class, s.needs = background, nil
			case "verify/lab", "internal/agent": // one has under a second to spare, and the other skips a crowded machine
				s.class, s.cores = quiet, float64(p.cores)/8
			}
			p.suite(s, heavy, nil)
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(withRace)) {
		if inVirtualTime.MatchString(dir) {
			continue
		}
		s := suite{name: dir, dir: dir, class: timed, program: p.build(dir, compiledForRace, "-race"), needs: tools}
		switch dir {
		case "verify/lab": // its runs keep to a timetable of a few seconds on the real disk
			s.class, s.cores = quiet, float64(p.cores)
		case "cmd/keelwright":
			s.needs = append(slices.Clone(tools), helm)
		}
		p.crowdedAndQuiet(s, withRace[dir])
		if dir == "store/mysql" {
			s.name, s.onMySQL = "store/mysql on MySQL", true
			p.crowdedAndQuiet(s, withRace[dir])
		}
	}
	return nil
}

// buildPrefix begins the names of those jobs, which are too many and too brief to record.
const buildPrefix = "build the tests of "

// build adds a job that compiles a package's tests. Its last argument but one is the program.
func (p *planner) build(dir string, compiled *job, flags ...string) *job {
	name := strings.Join(append([]string{buildPrefix + dir}, flags...), " ")
	program := filepath.Join(p.programs, dir, strings.Join(flags, ""), filepath.Base(absolute(dir))+".test")
	return p.add(job{
		name: name, needs: []*job{compiled}, expected: usage{wall: 3, cpu: 3},
		command: slices.Concat([]string{"go", "test", "-vet=off", "-ldflags=-w", "-c"}, flags, []string{"-o", program, "./" + dir}),
	})
}

// A suite is some of a package's tests, and how to run them.
type suite struct {
	name, dir string
	cores     float64 // the least for each slice
	class     class
	program   *job
	onMySQL   bool
	needs     []*job
	named     bool // other suites have the rest of the package's tests
}

func (p *planner) crowdedAndQuiet(s suite, tests []string) {
	crowded := slices.DeleteFunc(slices.Clone(tests), needsQuiet.MatchString)
	alone := without(tests, crowded)
	p.suite(s, crowded, alone)
	if len(alone) > 0 {
		s.name, s.class, s.named, s.cores = s.name+" by itself", quiet, true, float64(p.cores)/4
		p.suite(s, alone, nil)
	}
}

// suite adds a job for each slice. Unless the suite is named, its last slice runs whatever no other job does,
// so that a test which the plan has overlooked still runs.
func (p *planner) suite(s suite, tests, elsewhere []string) {
	dealt := p.times.deal(s.name, tests)
	atOnce := min(testsAtOnce, p.cores)
	for i, slice := range dealt {
		selection := "-test.run=" + exactly(slice.tests)
		if i == len(dealt)-1 && !s.named {
			selection = "-test.skip=" + exactly(append(without(tests, slice.tests), elsewhere...))
		}
		name := s.name
		if len(dealt) > 1 {
			name += fmt.Sprintf(" (%d of %d)", i+1, len(dealt))
		}
		program := s.program.command[len(s.program.command)-2]
		timeout := "-test.timeout=30m"
		if s.class == background { // most of its time is spent waiting for the other jobs
			timeout = "-test.timeout=45m"
		}
		command := []string{program, "-test.v", "-test.paniconexit0", timeout, selection}
		if s.class == timed && !s.named {
			command = append(command, fmt.Sprint("-test.cpu=", 2*atOnce), fmt.Sprint("-test.parallel=", atOnce))
		} else if s.class == quiet { // under the race detector, each of the lab's runs keeps about three cores busy
			command = append(command, fmt.Sprint("-test.parallel=", max(2, p.cores/4)))
		}
		if s.onMySQL {
			command = slices.Concat([]string{absolute("scripts/job"), "if_mysql", s.dir}, command, []string{"-mysql"})
		}
		p.add(job{
			name: name, suite: s.name, dir: s.dir, class: s.class, expected: slice.usage, cores: s.cores,
			command: command, needs: append([]*job{s.program}, s.needs...),
		})
	}
}

// audit adds each scenario of the audit's sample.
func (p *planner) audit(tools []*job) error {
	if runtime.GOOS != "linux" {
		fmt.Println("NOT RUN: the audit, which needs Linux.")
		return nil
	}
	list := exec.Command("go", "run", "./verify/audit", "-sample", "-list")
	list.Stderr = os.Stderr
	sample, err := list.Output()
	if err != nil {
		return fmt.Errorf("listing the audit's sample: %w", err)
	}
	built := p.add(job{
		name: "build the audit", needs: tools,
		command: []string{"go", "build", "-o", p.programs + "/", "./verify/audit", "./cmd/keelwright"},
	})
	for scenario := range strings.FieldsSeq(string(sample)) {
		p.add(job{name: "audit " + scenario, class: timed, needs: []*job{built}, first: true, command: []string{
			filepath.Join(p.programs, "audit"), "-binary", filepath.Join(p.programs, "keelwright"),
			"-sample", "-run", "^" + scenario + "$",
		}})
	}
	return nil
}

func (p *planner) etcdBaseline(tools []*job) {
	if os.Getenv("KEELWRIGHT_NAMESPACES") == "" {
		return
	}
	test := strings.Fields("go test -count=1 -race -tags etcd")
	if os.Getuid() != 0 {
		test = append(test, "-exec", "sudo -n")
	}
	kernel := p.add(job{
		name: "verify/lab/kernelnet", class: timed, needs: tools,
		command: slices.Concat(test, []string{"./verify/lab/kernelnet"}),
	})
	p.add(job{
		name: "verify/lab with etcd", class: quiet, needs: []*job{kernel},
		command: slices.Concat(test, []string{"-run", "^TestEtcd", "./verify/lab"}),
	})
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}
