package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestWorkJoinsOrIsOutsideOrIsRefusedAsTheTableOfPlacesSays(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		billing := w.start("billing", 1, record)
		desk := w.start("desk", 1, func(request context.Context, db *sql.DB, place string) error {
			var got []string
			for _, work := range []func(context.Context) error{
				func(ctx context.Context) error { return record(ctx, db, "work") },
				func(ctx context.Context) error { return billing.call(ctx, "work") },
				func(ctx context.Context) error {
					_, err := w.client.Run(ctx, func(ctx context.Context) error { return billing.call(ctx, "work") }, keelwright.ReadYourWrites())
					return err
				},
			} {
				got = append(got, w.fateOf(request, place, work, db, billing.db))
			}
			return errors.New(strings.Join(got, " ")) // the only answer that a handler here can give
		})
		for line := range strings.Lines(string(must(os.ReadFile("../../../sdk/testdata/places.txt")))) {
			if row := strings.Fields(line); row[0] != "#" {
				if got, want := desk.call(outside, row[0]), strings.Join(row[1:4], " "); !strings.Contains(fmt.Sprint(got), want) {
					w.Errorf("in the place %q: %v, want %s", row[0], got, want)
				}
			}
		}
	})
}

// fateOf does some work in a try that declines and in one that does not, and returns the table's word for what became of it.
func (w *world) fateOf(request context.Context, place string, work func(context.Context) error, own, other *sql.DB) string {
	var ended context.Context
	must(w.client.Run(request, func(ctx context.Context) error { ended = context.WithoutCancel(ctx); return nil }))
	var seen []any
	for _, verdict := range []error{keelwright.Decline("no"), nil} {
		done := make(chan error, 100)
		_, err := w.client.Run(request, func(ctx context.Context) error {
			if err := record(ctx, own, "own"); err != nil {
				return err
			}
			through := map[string]context.Context{"function": ctx, "task": ctx, "route": request, "worker": request,
				"outside": keelwright.Outside(ctx), "ended": ended, "none": context.Background()}[place]
			done <- work(through) // in Go only the context counts, and not the goroutine
			return verdict
		}, keelwright.ReadYourWrites())
		var left int64
		for _, db := range []*sql.DB{own, other} {
			left += must(must(db.ExecContext(outside, `DELETE FROM orders WHERE text LIKE '%work'`)).RowsAffected())
		}
		seen = append(seen, <-done == nil, err == nil, left)
	}
	// For each try: whether the work was done, whether the try committed, and how many rows the work has left.
	if word, ok := map[string]string{
		"[true false 0 true true 1]":    "joins",
		"[true false 1 true true 1]":    "outside",
		"[false false 0 false false 0]": "aborts",
		"[false false 0 false true 0]":  "refused",
	}[fmt.Sprint(seen)]; ok {
		return word
	}
	return fmt.Sprint(seen)
}
