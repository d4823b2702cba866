package keelwright

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A shift is a crew on a fake clock, supervised as a participant would.
type shift struct {
	*crew
	began time.Time
	work  map[*job]func(context.Context)
}

func withCrew(t *testing.T, f func(*testing.T, *shift)) {
	synctest.Test(t, func(t *testing.T) {
		s := &shift{began: time.Now(), work: map[*job]func(context.Context){}}
		s.crew = newCrew(t.Context(), func(j *job) { s.work[j](&j.ctx) }, func() {})
		f(t, s)
	})
}

func (s *shift) job(kind jobKind, work func(context.Context)) *job {
	j := &job{kind: kind}
	j.ctx = jobContext{Context: s.ctx, crew: s.crew, job: j}
	s.work[j] = work
	return j
}

// finish hands over jobs, and returns what has finished after a while.
func (s *shift) finish(after time.Duration, jobs ...*job) []*job {
	for end := time.Now().Add(after); ; jobs = nil {
		next, _ := s.supervise(time.Since(s.began), jobs)
		synctest.Wait()
		if !time.Now().Before(end) {
			return s.collect(nil)
		}
		time.Sleep(min(next-time.Since(s.began), time.Until(end)))
	}
}

func quick(context.Context) {}

func TestAJobThatWaitsOnItsContextHoldsUpNothing(t *testing.T) {
	withCrew(t, func(t *testing.T, s *shift) {
		waiter, other := s.job(prepareJob, func(ctx context.Context) { <-ctx.Done() }), s.job(prepareJob, quick)
		if got := s.finish(0, waiter, other); !slices.Equal(got, []*job{other}) {
			t.Fatalf("%d jobs finished, want just the quick one", len(got))
		}
		waiter.ctx.end()
		if got := s.finish(0); !slices.Equal(got, []*job{waiter}) || waiter.ctx.Err() == nil {
			t.Fatal("the waiter was not interrupted")
		}
	})
}

func TestJobsThatTakeTimeUnannouncedRunSideBySide(t *testing.T) {
	// Each of the shorter ones is too quick to look stuck.
	for _, each := range []time.Duration{reliefAfter / 5, time.Second} {
		withCrew(t, func(t *testing.T, s *shift) {
			var jobs []*job
			for range 1000 {
				jobs = append(jobs, s.job(prepareJob, func(context.Context) { time.Sleep(each) }))
			}
			got := s.finish(each+20*reliefAfter, jobs...)
			time.Sleep(time.Hour)
			if len(got) != len(jobs) {
				t.Errorf("%d of %d jobs of %v finished", len(got), len(jobs), each)
			}
		})
	}
}

func TestASyncCoversOnlyWhatFinishedBeforeIt(t *testing.T) {
	withCrew(t, func(t *testing.T, s *shift) {
		before := s.job(prepareJob, quick)
		during := s.job(prepareJob, func(ctx context.Context) {
			ctx.Done()
			time.Sleep(time.Second)
		})
		sync := s.job(syncJob, func(context.Context) { time.Sleep(2 * time.Second) })
		if got := s.finish(3*time.Second, before, during, sync); !slices.Equal(got, []*job{before, syncBegan, during, sync}) {
			t.Errorf("finished as %v", got)
		}
	})
}

// A fakeLender lends a new goroutine whenever it is asked.
type fakeLender struct{ lent, replaced int }

func (l *fakeLender) Borrow(f func()) bool { l.lent++; go f(); return true }
func (l *fakeLender) ReplaceWatcher()      { l.replaced++ }

func TestQuickJobsNeedNoWorkerOfTheirOwn(t *testing.T) {
	withCrew(t, func(t *testing.T, s *shift) {
		l := new(fakeLender)
		s.lender = l
		for range 10 {
			s.finish(0, s.job(prepareJob, quick), s.job(syncJob, quick))
		}
		if l.lent != 10 || l.replaced != 0 || s.idle != 0 {
			t.Errorf("%+v, with %d workers", *l, s.idle)
		}
	})
}

func TestAJobThatBlocksABorrowedGoroutineHoldsUpNothing(t *testing.T) {
	withCrew(t, func(t *testing.T, s *shift) {
		l, release := new(fakeLender), make(chan struct{})
		s.lender = l
		defer close(release)
		stuck, other := s.job(prepareJob, func(context.Context) { <-release }), s.job(prepareJob, quick)
		if got := s.finish(2*reliefAfter, stuck, other); !slices.Equal(got, []*job{other}) || l.replaced != 1 {
			t.Errorf("%d jobs finished, and the watcher was replaced %d times", len(got), l.replaced)
		}
	})
}
