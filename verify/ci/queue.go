package main

import (
	"cmp"
	"slices"
)

// runQueue runs every job whose needs pass. It calls execute on a goroutine of the job's own, and ended on this one.
// Each value from room lets one job with deadlines start.
func runQueue(jobs []*job, cores float64, room <-chan struct{}, execute, ended func(*job)) {
	jobs = longestFirst(jobs)
	done := make(chan *job)
	for active, roomy := 0, false; ; {
		for j := next(jobs, cores, roomy); j != nil; j = next(jobs, cores, roomy) {
			j.state, roomy = running, roomy && !j.class.hasDeadlines()
			active++
			go func() {
				execute(j)
				done <- j
			}()
		}
		if active == 0 {
			return
		}
		select {
		case <-room:
			roomy = true
		case j := <-done:
			active--
			j.state, roomy = passed, false
			if j.err != nil {
				j.state = failed
				skipDependents(jobs, j)
			}
			ended(j)
		}
	}
}

// longestFirst orders jobs by the time from their start to the end of all that needs them, so that none ends alone.
func longestFirst(jobs []*job) []*job {
	remaining := map[*job]float64{}
	var raise func(j *job, after float64)
	raise = func(j *job, after float64) {
		remaining[j] = max(remaining[j], j.expected.wall+after)
		for _, need := range j.needs {
			raise(need, remaining[j])
		}
	}
	for _, j := range jobs {
		raise(j, 0)
	}
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int {
		return cmp.Compare(remaining[b], remaining[a])
	})
}

// next returns a job that can start now, or nil.
func next(jobs []*job, cores float64, roomy bool) *job {
	var taken float64
	var active [timed]float64
	unstarted, unfinished := quiet, quiet // the earliest class that has such a job
	for _, j := range jobs {
		switch {
		case j.state == waiting:
			unstarted = min(unstarted, j.class)
		case j.state == running && j.class.hasDeadlines():
			taken += j.cores
		case j.state == running:
			active[j.class]++
		}
		if j.state <= running {
			unfinished = min(unfinished, j.class)
		}
	}
	most := [...]float64{preparing: cores, background: cores / 2} // this bounds their memory
	if !roomy && active[preparing] == 0 {                         // half is ours whatever else keeps the machine busy, so that the run ends
		roomy, cores = true, cores/2
	}
	for _, j := range jobs {
		ready := j.state == waiting && !slices.ContainsFunc(j.needs, func(need *job) bool { return need.state != passed })
		switch {
		case !ready, j.class == timed && unstarted == preparing, j.class == quiet && unfinished < quiet:
		case !j.class.hasDeadlines():
			if active[j.class] < most[j.class] {
				return j
			}
		case roomy && (taken == 0 || taken+j.cores <= cores):
			return j
		default: // once a job has to wait for cores, shorter ones may not keep taking them
			roomy = false
		}
	}
	return nil
}

func skipDependents(jobs []*job, of *job) {
	for _, j := range jobs {
		if j.state == waiting && slices.Contains(j.needs, of) {
			j.state = skipped
			skipDependents(jobs, j)
		}
	}
}
