package mysql

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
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
