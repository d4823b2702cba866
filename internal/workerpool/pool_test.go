package workerpool

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type job struct {
	ctx  *Context
	work func(context.Context)
}

func (j *job) Context() *Context { return j.ctx }

var syncBegan = new(job)

// The kinds of job.
const prepareJob, syncJob = false, true

// A rig is a pool on a fake clock, supervised as a participant would.
type rig struct {
	*Pool[*job]
	began time.Time
}

func withPool(t *testing.T, f func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		s := &rig{began: time.Now()}
		s.Pool = New(t.Context(), func(j *job) { j.work(j.ctx) }, func() {}, syncBegan)
		f(t, s)
	})
}

func (s *rig) job(isSync bool, work func(context.Context)) *job {
	return &job{s.NewContext(isSync), work}
}

// finish hands over jobs, and returns what has finished after a while.
func (s *rig) finish(after time.Duration, jobs ...*job) []*job {
	for end := time.Now().Add(after); ; jobs = nil {
		next, _ := s.Supervise(time.Since(s.began), jobs)
		synctest.Wait()
		if !time.Now().Before(end) {
			return s.Collect(nil)
		}
		time.Sleep(min(next-time.Since(s.began), time.Until(end)))
	}
}

func quick(context.Context) {}

func TestAJobThatWaitsOnItsContextHoldsUpNothing(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		waiter, other := s.job(prepareJob, func(ctx context.Context) { <-ctx.Done() }), s.job(prepareJob, quick)
		if got := s.finish(0, waiter, other); !slices.Equal(got, []*job{other}) {
			t.Fatalf("%d jobs finished, want just the quick one", len(got))
		}
		waiter.ctx.Cancel()
		if got := s.finish(0); !slices.Equal(got, []*job{waiter}) || waiter.ctx.Err() == nil {
			t.Fatal("the waiter was not interrupted")
		}
	})
}

// A context that had a goroutine to watch the job's would end only later.
func TestADerivedContextEndsWithItsJobsAndNeedsNoGoroutine(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		type key struct{}
		own := s.NewContext(prepareJob)
		derived, cancel := context.WithCancel(context.WithValue(own, key{}, true))
		defer cancel()
		if derived.Err() != nil {
			t.Fatal("it has ended too soon")
		}
		if own.Cancel(); derived.Err() == nil {
			t.Fatal("it did not end with the job's")
		}
	})
}

func TestJobsThatTakeTimeUnannouncedRunSideBySide(t *testing.T) {
	// Each of the shorter ones is too quick to look stuck.
	for _, each := range []time.Duration{replaceAfter / 5, time.Second} {
		withPool(t, func(t *testing.T, s *rig) {
			var jobs []*job
			for range 1000 {
				jobs = append(jobs, s.job(prepareJob, func(context.Context) { time.Sleep(each) }))
			}
			got := s.finish(each+20*replaceAfter, jobs...)
			time.Sleep(time.Hour)
			if len(got) != len(jobs) {
				t.Errorf("%d of %d jobs of %v finished", len(got), len(jobs), each)
			}
		})
	}
}

func TestAnnouncedWaitsDoNotKeepEveryJobOnItsOwnWorker(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		s.finish(3*replaceAfter, s.job(prepareJob, func(context.Context) { time.Sleep(2 * replaceAfter) }))
		if s.solo == 0 {
			t.Fatal("a stall did not give jobs a worker each")
		}
		for range soloJobs {
			s.finish(replaceAfter, s.job(prepareJob, func(ctx context.Context) {
				ctx.Done()
				time.Sleep(replaceAfter / 2)
			}))
		}
		if s.solo != 0 {
			t.Errorf("%d more jobs will get a worker each", s.solo)
		}
	})
}

func TestOneStallIsSoonForgottenAndASecondIsNot(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		for _, remembered := range []bool{false, true} {
			s.finish(3*replaceAfter, s.job(prepareJob, func(context.Context) { time.Sleep(2 * replaceAfter) }))
			for range soloJobs / 2 {
				s.finish(0, s.job(prepareJob, quick))
			}
			if s.solo > 0 != remembered {
				t.Errorf("%d more jobs will get a worker each, and remembered should be %v", s.solo, remembered)
			}
		}
	})
}

func TestASyncCoversOnlyWhatFinishedBeforeIt(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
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

func TestAReplyDoesNotWaitForTheSyncBehindIt(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		var reports []time.Duration
		s.report = func() { reports = append(reports, time.Since(s.began)) }
		step := s.job(prepareJob, quick)
		step.ctx.ReportBeforeSync()
		s.finish(time.Millisecond, step, s.job(syncJob, func(context.Context) { time.Sleep(time.Millisecond) }))
		if !slices.Equal(reports, []time.Duration{0, time.Millisecond}) {
			t.Errorf("the reports came at %v", reports)
		}
	})
}

func TestADetachedJobFinishesOnlyWhenItIsHandedBack(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		detached, other := s.job(prepareJob, func(ctx context.Context) { ctx.(*Context).Detach() }), s.job(prepareJob, quick)
		if got := s.finish(time.Second, detached, other); !slices.Equal(got, []*job{other}) {
			t.Fatalf("%d jobs finished, want just the quick one", len(got))
		}
		reported := make(chan []*job)
		s.report = func() { reported <- s.Collect(nil) }
		s.Finish(detached)
		if got := <-reported; !slices.Equal(got, []*job{detached}) {
			t.Errorf("%d jobs were reported, want the detached one", len(got))
		}
	})
}

// A fakeLender lends a new goroutine whenever it is asked.
type fakeLender struct{ lent, replaced int }

func (l *fakeLender) Borrow(f func()) bool { l.lent++; go f(); return true }
func (l *fakeLender) ReplaceWatcher()      { l.replaced++ }

func TestQuickJobsNeedNoWorkerOfTheirOwn(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		l := new(fakeLender)
		s.Lender = l
		for range 10 {
			s.finish(0, s.job(prepareJob, quick), s.job(syncJob, quick))
		}
		if l.lent != 10 || l.replaced != 0 || s.idle != 0 {
			t.Errorf("%+v, with %d workers", *l, s.idle)
		}
	})
}

func TestAPoolIsQuickOnlyWhileItsBatchesHaveBeen(t *testing.T) {
	for _, kind := range []bool{prepareJob, syncJob} {
		withPool(t, func(t *testing.T, s *rig) {
			s.Lender = new(fakeLender)
			if s.finish(0, s.job(kind, quick)); !s.IsQuick() {
				t.Fatal("a quick job was taken for a slow one")
			}
			s.finish(3*replaceAfter, s.job(kind, func(context.Context) { time.Sleep(2 * replaceAfter) }))
			if s.IsQuick() {
				t.Fatal("a slow job went unnoticed")
			}
			for range carefulBatches {
				s.finish(0, s.job(prepareJob, quick))
			}
			if !s.IsQuick() {
				t.Error("one slow job was never forgotten")
			}
		})
	}
}

func TestOnlyTheFirstSyncAfterAWakeUpMayHoldTheThread(t *testing.T) {
	for threads, want := range map[int][]bool{1: {false, false, false}, 2: {false, true, false}} {
		withPool(t, func(t *testing.T, s *rig) {
			var got []bool
			note := func(ctx context.Context) { got = append(got, MayHoldThread(ctx)) }
			s.threads = threads
			s.finish(0, s.job(syncJob, note)) // on a worker
			s.Lender = new(fakeLender)
			if s.finish(0, s.job(syncJob, note), s.job(syncJob, note)); !slices.Equal(got, want) {
				t.Errorf("with %d threads the syncs were told %v, want %v", threads, got, want)
			}
		})
	}
}

func TestAJobThatBlocksABorrowedGoroutineHoldsUpNothing(t *testing.T) {
	withPool(t, func(t *testing.T, s *rig) {
		l, release := new(fakeLender), make(chan struct{})
		s.Lender = l
		defer close(release)
		stuck, other := s.job(prepareJob, func(context.Context) { <-release }), s.job(prepareJob, quick)
		if got := s.finish(2*replaceAfter, stuck, other); !slices.Equal(got, []*job{other}) || l.replaced != 1 {
			t.Errorf("%d jobs finished, and the watcher was replaced %d times", len(got), l.replaced)
		}
	})
}

// A service that is stopping can still be told to release some work. Only that job can then free the work's locks.
func TestAJobThatComesAfterThePoolsContextHasEndedStillRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &rig{New(ctx, func(j *job) { j.work(j.ctx) }, func() {}, syncBegan), time.Now()}
		s.finish(0, s.job(prepareJob, quick)) // which leaves a worker idle
		cancel()
		synctest.Wait()
		if len(s.finish(time.Second, s.job(prepareJob, quick))) == 0 {
			t.Error("the job was never run")
		}
	})
}

// A service's last turn hands over a handler that hangs and, behind it, a release. No turn follows, to replace the worker.
func TestAJobBehindOneThatHangsStillRunsOnceSupervisionHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &rig{New(ctx, func(j *job) { j.work(j.ctx) }, func() {}, syncBegan), time.Now()}
		hang := make(chan struct{})
		defer close(hang)
		hung, release := func(context.Context) { <-hang }, s.job(prepareJob, quick)
		s.finish(0, s.job(prepareJob, hung), s.job(syncJob, hung), s.job(prepareJob, hung), release)
		cancel()
		go s.Wait()
		if synctest.Wait(); !slices.Contains(s.Collect(nil), release) {
			t.Error("the release was never run")
		}
	})
}
