package mysql

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A vote that took the answer of a round already under way could miss a migration.
func TestCallersShareOnlyARoundThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		r := rounds[int, string]{answer: func(questions []int) (string, error) {
			<-finish
			return fmt.Sprint(questions), nil
		}}
		impatient, giveUp := context.WithCancel(t.Context())
		var answers [4]string
		for i, ctx := range []context.Context{t.Context(), t.Context(), impatient, t.Context()} {
			go func() { answers[i], _ = r.ask(ctx, i) }()
			synctest.Wait()
		}
		giveUp()
		synctest.Wait()
		close(finish)
		synctest.Wait()
		if want := [4]string{"[0]", "[1 3]", "", "[1 3]"}; answers != want {
			t.Errorf("the answers are %q, want %q", answers, want)
		}
	})
}

// The survey's questions are empty, so nothing in them tells one caller's from another's.
func TestACallerThatGivesUpWithdrawsOnlyItsOwnQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		r := rounds[struct{}, int]{answer: func(questions []struct{}) (int, error) {
			<-finish
			return len(questions), nil
		}}
		impatient, giveUp := context.WithCancel(t.Context())
		var sharedBy [3]int
		for i, ctx := range []context.Context{t.Context(), impatient, t.Context()} {
			go func() { sharedBy[i], _ = r.ask(ctx, struct{}{}) }()
			synctest.Wait()
		}
		giveUp()
		synctest.Wait()
		close(finish)
		synctest.Wait()
		if want := [3]int{1, 0, 1}; sharedBy != want {
			t.Errorf("the answers are %v, want %v", sharedBy, want)
		}
	})
}

func TestOnlyVotesThatCanShareARoundWaitForEachOther(t *testing.T) {
	const votes = 600
	paced := func(parts int) (r *rounds[int, int], made *int) {
		made = new(int)
		return &rounds[int, int]{answer: func([]int) (int, error) { *made++; return 0, nil }, pace: newPace(func() int { return parts })}, made
	}
	synctest.Test(t, func(t *testing.T) {
		r, made := paced(16)
		var voters sync.WaitGroup
		for range votes {
			time.Sleep(2 * time.Millisecond)
			voters.Go(func() {
				began := time.Now()
				if _, _ = r.ask(t.Context(), 0); time.Since(began) > longestGap {
					t.Errorf("a vote waited for %v", time.Since(began))
				}
			})
		}
		if voters.Wait(); *made > votes/5 {
			t.Errorf("%d votes at 500 a second took %d rounds", votes, *made)
		}

		// A part that is alone, and then parts that queue for one row, each of which keeps it for 2 ms.
		for parts, allowed := range map[int]time.Duration{1: 0, 16: votes * time.Millisecond / 2} {
			r, _ := paced(parts)
			var waited time.Duration
			for range votes {
				time.Sleep(2 * time.Millisecond)
				began := time.Now()
				_, _ = r.ask(t.Context(), 0)
				waited += time.Since(began)
			}
			if waited > allowed {
				t.Errorf("with %d parts, votes that came one at a time waited for %v in all", parts, waited)
			}
		}
	})
}
