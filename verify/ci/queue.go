package main

import (
	"cmp"
	"slices"
)

// runQueue runs every job whose needs pass. It calls execute on a goroutine of the job's own, and ended on this one.
func runQueue(jobs []*job, cores float64, execute, ended func(*job)) {
	jobs = longestFirst(jobs)
	done := make(chan *job)
	for active := 0; ; active-- {
		for j := next(jobs, cores); j != nil; j = next(jobs, cores) {
			j.state = running
			active++
			go func() {
				execute(j)
				done <- j
			}()
		}
		if active == 0 {
			return
		}
		j := <-done
		j.state = passed
		if j.err != nil {
			j.state = failed
			skipDependents(jobs, j)
		}
		ended(j)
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
func next(jobs []*job, cores float64) *job {
	var taken, inBackground float64
	timedLeft := false
	for _, j := range jobs {
		switch {
		case j.state == running && j.class == background:
			inBackground++
		case j.state == running:
			taken += j.cores
		}
		timedLeft = timedLeft || j.class == timed && j.state <= running
	}
	full := false // once a job has to wait for cores, shorter ones may not keep taking them
	for _, j := range jobs {
		ready := j.state == waiting && !slices.ContainsFunc(j.needs, func(need *job) bool { return need.state != passed })
		switch {
		case !ready, j.class == quiet && timedLeft:
		case j.class == background:
			if inBackground < cores { // this bounds their memory
				return j
			}
		case !full && (taken == 0 || taken+j.cores <= cores):
			return j
		default:
			full = true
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
