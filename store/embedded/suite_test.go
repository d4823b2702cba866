package embedded

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/storetest"
)

// A commit that times out may have taken effect. The suite must report the time-out, and not a part that was
// applied twice. In the control the count really is too high.
func TestTheSuiteDoesNotTakeATimeOutForADoubleApply(t *testing.T) {
	for _, extra := range []int64{0, 10} {
		store, said := &timingOut{subject: newSubject(t, vfs.NewCrashableMem(), false), extra: extra}, &complaints{T: t}
		var running sync.WaitGroup
		for name, run := range storetest.Cases() {
			if name == "concurrent parts apply once while the floor rises" {
				running.Go(func() { run(said, store) })
			}
		}
		running.Wait()
		miscounted := slices.ContainsFunc(said.all, func(s string) bool { return strings.HasPrefix(s, "the count of") })
		if !slices.Contains(said.all, context.DeadlineExceeded.Error()) || miscounted != (extra > 0) {
			t.Errorf("with one time-out and %d changes too many, the suite says %q", extra, said.all)
		}
	}
}

// timingOut loses the answer to its first commit.
type timingOut struct {
	subject
	extra int64 // is added to the count
	lost  atomic.Bool
}

func (s *timingOut) Commit(ctx context.Context, part keelwright.Part) error {
	err := s.subject.Commit(ctx, part)
	if !s.lost.Swap(true) {
		return errors.Join(err, context.DeadlineExceeded)
	}
	return err
}

func (s *timingOut) Count(service, key string) (int64, error) {
	n, err := s.subject.Count(service, key)
	return n + s.extra, err
}

// complaints keeps what a case of the suite has to say.
type complaints struct {
	*testing.T
	mu  sync.Mutex
	all []string
}

func (c *complaints) Error(args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = append(c.all, fmt.Sprint(args...))
}
func (c *complaints) Errorf(format string, args ...any) { c.Error(fmt.Sprintf(format, args...)) }
func (c *complaints) Fatal(args ...any)                 { c.Error(args...); runtime.Goexit() }
func (c *complaints) Fatalf(format string, args ...any) { c.Fatal(fmt.Sprintf(format, args...)) }
