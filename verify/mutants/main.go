// Command mutants shows that the checks can fail. It plants one bug at a time, runs the checks that
// could meet it until one does, and prints a table of what each found. It fails if a bug goes
// uncaught, if one no longer applies, or if a check finds fault with the code as it is.
//
//	go run ./verify/mutants [-all] [-real] [-only REGEXP] [-seeds 1..200] [-record]
//
// The test or seed that catches each bug is on record, and is tried first. Each that catches one must then pass
// with no bug planted. The other tests and seeds of the checks are run by their own packages.
//
// A bug is a text substitution that the go command's -overlay flag applies while it compiles, so
// the product holds no trace of any. Most share one build, in which a variable turns one of them on.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	// -all and -real show every check that catches a bug, and not just the first; the time that they add was not measured.
	// They are off because one catch is enough for CI. Turn them on to judge a new check. See journal/simulator.md.
	all          = flag.Bool("all", false, "run every check, even after one has caught the bug")
	withReal     = flag.Bool("real", false, "run the lab on real processes too; implies -all")
	only         = flag.String("only", "", "plant just the bugs whose names match this `regexp`")
	seeds        = flag.String("seeds", "1..200", "the simulator's seeds")
	stepsSeeds   = flag.String("steps-seeds", "1000000000..1000000059", "and those with steps")
	restoreSeeds = flag.String("restore-seeds", "2000000000..2000000039", "and those that restore a store")
	parallel     = flag.Int("parallel", runtime.GOMAXPROCS(0), "bugs to work on at once")
	record       = flag.Bool("record", false, "save what caught each bug in "+catchesFile)
	clock        = flag.String("clock", "", "do half of the work: `virtual` is what a starved process can do, and real is the rest")
)

const module = "github.com/keelwright/keelwright"

// exhaustive reports whether to go on after a bug has been caught.
func exhaustive() bool { return *all || *withReal }

// control is the code as it is.
var control = bug{name: "none", what: "The control."}

// The cells of the table that are not findings.
const missed, notRun = "passes", ""

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	bugs := slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !wanted.MatchString(b.name) })
	if len(bugs) == 0 {
		return fmt.Errorf("no bug's name matches %q", *only)
	}
	catches, err := readCatches(root)
	if err != nil {
		return err
	}
	if *clock != "" {
		bugs = slices.DeleteFunc(bugs, func(b bug) bool { return clockOf(catches[b.name].check) != *clock })
	}
	bugs = slices.Insert(bugs, 0, control)
	files, held, err := withSwitches(root, bugs)
	if err != nil {
		return err
	}
	shared, err := newBuild(root, files, false)
	if err != nil {
		return err
	}
	defer shared.remove()
	checks := slices.DeleteFunc(slices.Clone(checks), func(c check) bool { return c.real && !*withReal })

	rows, errs := make([][]string, len(bugs)), make([]error, len(bugs))
	found := make([]catch, len(bugs))
	var g errgroup.Group
	g.SetLimit(*parallel)
	for i, b := range slices.Backward(bugs) { // the last bugs take longest, since only the last checks catch them
		if b.name == control.name && !exhaustive() {
			continue
		}
		g.Go(func() error {
			began := time.Now()
			rows[i], found[i], errs[i] = try(ctx, shared, held[b.name], b, checks, catches[b.name])
			if errs[i] == nil {
				errs[i] = judge(b, rows[i])
			}
			fmt.Fprintf(os.Stderr, "%s: %q in %v\n", b.name, rows[i], time.Since(began).Round(time.Second))
			return nil
		})
	}
	_ = g.Wait()
	if !exhaustive() {
		rows[0], errs[0] = tryControl(ctx, shared, checks, found)
	}
	printTable(bugs, checks, rows)
	if *record {
		for i, b := range bugs {
			catches[b.name] = found[i]
		}
		errs = append(errs, writeCatches(root, catches))
	}
	return errors.Join(errs...)
}

// try plants a bug, and returns its row of the table and what caught it first.
func try(ctx context.Context, shared *build, held bool, b bug, checks []check, known catch) (row []string, first catch, err error) {
	t := tree{build: shared, bug: b.name, workers: 1}
	if b.name == control.name { // it runs every seed, so their order does not matter
		t.workers = max(1, *parallel/4)
	}
	if !held {
		files, err := b.apply(shared.root)
		if err != nil {
			return nil, first, err
		}
		if t.build, err = newBuild(shared.root, files, true); err != nil {
			return nil, first, err
		}
		defer t.remove()
	}
	row = make([]string, len(checks))
	attempt := func(i int, only string) error {
		t.only = only
		found, err := checks[i].run(ctx, t)
		if err != nil {
			return fmt.Errorf("%s, %s: %w", b.name, checks[i].name, err)
		}
		row[i] = cmp.Or(found.text, missed)
		if found.text != "" && first.check == "" {
			first = catch{checks[i].name, found.by}
		}
		return nil
	}
	recorded := slices.IndexFunc(checks, func(c check) bool { return c.name == known.check })
	if recorded >= 0 && !exhaustive() {
		err = attempt(recorded, known.by)
	}
	for i, c := range checks {
		if err == nil && b.calls(c, caught(row)) {
			err = attempt(i, "")
		}
	}
	return row, first, err
}

// tryControl repeats each catch with no bug planted, and returns the control's row of the table.
func tryControl(ctx context.Context, shared *build, checks []check, catches []catch) ([]string, error) {
	row := make([]string, len(checks))
	var g errgroup.Group
	g.SetLimit(*parallel)
	for i, c := range checks {
		tried := map[string]bool{}
		for _, found := range catches {
			if found.check != c.name || tried[found.by] {
				continue
			}
			row[i], tried[found.by] = missed, true
			g.Go(func() error {
				again, err := c.run(ctx, tree{build: shared, bug: control.name, workers: 1, only: found.by})
				if err == nil && again.text != "" {
					err = fmt.Errorf("%s, %s: %w", c.name, again.by, errControl)
				}
				return err
			})
		}
	}
	return row, g.Wait()
}

var errControl = errors.New("a check fails with no bug planted, so its findings mean nothing")

// calls reports whether a bug calls for a check.
func (b bug) calls(c check, caught bool) bool {
	switch {
	case b.name == control.name:
		return *clock == "" || clockOf(c.name) == *clock
	case caught && !exhaustive(), *clock == virtual && clockOf(c.name) != virtual:
		return false
	}
	return slices.ContainsFunc(b.edits, func(e edit) bool { return slices.Contains(c.runs, e.pkg) })
}

func caught(row []string) bool {
	return slices.ContainsFunc(row, func(cell string) bool { return cell != missed && cell != notRun })
}

func judge(b bug, row []string) error {
	switch caught := caught(row); {
	case b.name == control.name && caught:
		return errControl
	case b.name != control.name && !caught:
		return fmt.Errorf("nothing caught %s: a check needs strengthening", b.name)
	}
	return nil
}

func printTable(bugs []bug, checks []check, rows [][]string) {
	header := "| planted bug | |"
	for _, c := range checks {
		header += " " + c.name + " |"
	}
	fmt.Println(header + "\n|" + strings.Repeat(" --- |", 2+len(checks)))
	for i, b := range bugs {
		fmt.Printf("| `%s` | %s | %s |\n", b.name, b.what, strings.Join(rows[i], " | "))
	}
}

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	return strings.TrimSpace(string(out)), err
}
