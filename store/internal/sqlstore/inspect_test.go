package sqlstore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/keelwright/keelwright"
)

func TestCallersShareAnInspectionThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		proceed := make(chan struct{})
		in := NewInspector(func(_ context.Context, questions []Question) (findings []Finding, _ error) {
			sizes = append(sizes, len(questions))
			<-proceed
			for _, q := range questions {
				findings = append(findings, Finding{Name: q.Tx.String()})
			}
			return findings, nil
		})
		var callers sync.WaitGroup
		ask := func(n byte, veto bool) {
			callers.Go(func() {
				part := keelwright.Part{Tx: keelwright.ID{^n}}
				if found, err := in.Ask(t.Context(), Question{Part: part, Veto: veto}); err != nil || found.Name != part.Tx.String() {
					t.Errorf("asked about %v, it got %+v, %v", part, found, err)
				}
			})
			synctest.Wait()
		}
		const latecomers = 100
		for n := range byte(1 + latecomers) {
			ask(n, false)
		}
		for range 50 { // those who ask the same share one answer
			ask(1, false)
		}
		ask(1, true) // another question about that part waits its turn
		close(proceed)
		callers.Wait()
		if want := []int{1, latecomers, 1}; !slices.Equal(sizes, want) {
			t.Errorf("the inspections had %v questions, want %v", sizes, want)
		}
	})
}

func TestOnlyAnAbortAfterAVetoNeedsNoInspection(t *testing.T) {
	inspections, state := 0, Vetoed
	in := NewInspector(func(context.Context, []Question) ([]Finding, error) {
		inspections++
		return []Finding{{State: state}}, nil
	})
	for _, c := range []struct {
		state  State
		commit bool
		want   int
	}{{Vetoed, false, 1}, {Committed, false, 2}, {Vetoed, true, 2}} {
		inspections, state = 0, c.state
		if _, err := in.Recover(t.Context(), keelwright.Part{}, keelwright.Register{}); err != nil {
			t.Fatal(err)
		}
		if err := in.Finish(t.Context(), keelwright.Part{}, c.commit, nil, nil); inspections != c.want || (err != nil) != c.commit {
			t.Errorf("%+v: %d inspections, and Finish = %v", c, inspections, err)
		}
	}
}
