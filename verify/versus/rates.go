package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

var ratesPattern = regexp.MustCompile(`^x?[1-9]\d{0,5}(/x?[1-9]\d{0,5})*(/up)?$`)

const (
	mostRate  = 30_000 // is more than callers that never pause have reached
	leastRate = 20     // is where the search gives up
	precision = 1.08   // the search ends when a rate that is held is this near to one that is not
)

func (t *trial) measure() (err error) {
	var last result
	for text := range strings.SplitSeq(t.Rates, "/") {
		digits, callers := strings.CutPrefix(text, "x")
		switch n, _ := strconv.Atoi(digits); {
		case text == "up":
			return t.seek(max(int(last.rate()), leastRate))
		case callers:
			last, err = t.give(mostRate, n)
		default:
			last, err = t.give(n, 0)
		}
		if t.given = last; err != nil {
			return err
		}
	}
	return nil
}

// seek raises the rate by as much as the idle cores suggest, and after a miss looks between that and the best.
// The first miss with cores to spare is tried once more, since a shared disk can stall.
func (t *trial) seek(rate int) error {
	cores := float64(runtime.NumCPU())
	for missed, repeated := 0, false; rate >= leastRate; {
		r, err := t.give(rate, 0)
		busy := r.cores() + r.cpu[roleLink]/r.seconds
		switch {
		case err != nil:
			return err
		case r.held():
		case !repeated && busy < 0.7*cores:
			repeated = true
			continue
		default:
			missed = rate
		}
		switch {
		case missed == 0:
			rate = int(float64(rate) * min(max(0.9*cores/busy, 1.15), 2.5))
		case t.held == 0:
			rate = missed * 3 / 4
		case float64(missed) <= precision*float64(t.held):
			return nil
		default:
			rate = (t.held + missed) / 2
		}
	}
	return nil
}

// give puts one load on the system, and prints its line.
func (t *trial) give(rate, callers int) (r result, err error) {
	plan := t.draw(rate, len(t.plan))
	start := time.Now().Add(20*time.Millisecond + time.Duration(len(plan))*3*time.Microsecond) // the client has to read it
	if err := t.tell.Encode(load{start, plan, callers}); err != nil {
		return r, err
	}
	if r.system = t.label; callers > 0 {
		r.system += fmt.Sprint(" x", callers)
	}
	sleepUntil(start.Add(t.Warmup))
	stopObserving, before := t.observe(), t.cpuSeconds()
	sleepUntil(start.Add(t.Warmup + t.Duration))
	r.cpu = t.cpuSeconds()
	for role := range r.cpu {
		r.cpu[role] -= before[role]
	}
	seen := stopObserving()
	var answers []answer
	if err := t.hear.Decode(&answers); err != nil {
		return r, err
	}
	plan = plan[:len(answers)]
	t.plan, t.answers = append(t.plan, plan...), append(t.answers, answers...)
	if r.summarize(t.settings, plan, answers); callers == 0 && r.held() {
		t.held = max(t.held, rate)
	} else {
		t.awaitQuiet()
	}
	if r.sync, err = timeSync(t.dir); err != nil {
		return r, err
	}
	observed, err := seen(r.parts)
	fmt.Fprint(t.out, r, "\n", observed)
	return r, err
}

// awaitQuiet lets a backlog drain.
func (t *trial) awaitQuiet() {
	for range 15 {
		before := t.cpuSeconds()[roleDatabases]
		if time.Sleep(200 * time.Millisecond); t.cpuSeconds()[roleDatabases]-before < 0.1 {
			return
		}
	}
}

// timeSync returns the median time of a write and a sync.
func timeSync(dir string) (time.Duration, error) {
	file, err := os.OpenFile(filepath.Join(dir, "sync"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	times := make([]time.Duration, 21)
	for i := range times {
		began := time.Now()
		if _, err := file.WriteAt(make([]byte, 4096), 0); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}
