package reserve

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A row of [Rows] is in no table while its part is held, so the server would let the application take its key or delete
// its parent, and the commit would then fail. Guards have the server refuse those. Another keeps in place each row that a part has claimed or taken from.
// The last refuses a write to a [Counter] unless the writer has said that it only adds or subtracts. They are in guards.sql, referrers.sql and types.sql.

// A guard is named for its definition, so that each release has those that it needs, and shares those that are the same.
type guard struct {
	Name, Schema, SearchPath string
	Effect                   *effect

	// A guard of a counter has only its Effect, and so has one that pins held rows.
	IsCounter, IsPin bool

	// A guard of keys has only these: the unique keys for which a use gives every column.
	Keys [][]value

	// A guard of parents has a foreign key, and the values of a use that refer by it.
	Parent string
	To     []string
	From   []value

	// Backs is a guard of parents, for which this one stands in where foreign keys are off.
	Backs *guard

	source string
}

// guardMark stands for a guard's name until that is known.
const guardMark = hashMark

// guardEffects gives each [Rows], [Unique] and [Counter] its guards, and returns them all.
func guardEffects(schema, searchPath string, effects []*effect) (all []*guard, _ error) {
	for _, e := range effects {
		if e.Kind == "take" {
			all = append(all, &guard{Effect: e, IsCounter: true})
		}
		if e.Kind == "take" || e.Kind == "claim" {
			e.Pin = &guard{Effect: e, IsPin: true}
			all = append(all, e.Pin)
		}
		if e.Kind != "insert" {
			continue
		}
		if len(e.wholeKeys) > 0 {
			all = append(all, &guard{Effect: e, Keys: withLabels(e.wholeKeys)})
		}
		for _, key := range e.table.foreign {
			g := &guard{Effect: e, Parent: key.SQL, To: key.To}
			for _, name := range key.From {
				if from, given := e.valueOf(name); given {
					g.From = append(g.From, from)
				}
			}
			if len(g.From) == len(key.From) {
				all, e.Needs = append(all, g, &guard{Effect: e, Backs: g}), append(e.Needs, g)
			}
		}
	}
	for _, g := range all {
		g.Name, g.Schema, g.SearchPath = guardMark, schema, searchPath
		text, err := render("guards.sql", g)
		if err != nil {
			return nil, err
		}
		prefix := "keelwright_guard_"
		if g.IsPin { // triggers run in the order of their names, and a refusal that no retry would end must come first
			prefix += "pin_"
		}
		g.Name = fmt.Sprintf("%s%.8x", prefix, sha256.Sum256([]byte(text)))
		g.source = strings.ReplaceAll(text, guardMark, g.Name)
	}
	return all, nil
}

// NextStep separates the steps of the source.
func (g *guard) NextStep() string { return "-- next step of " + g.Name }

// MayWait marks a step without which the store still opens, and finishes what it holds. The batches notice what that leaves out.
func (g *guard) MayWait() string { return "-- Migrate may do this later for " + g.Name }

// HasReferrers reports whether the guard also covers the tables that refer to its own.
func (g *guard) HasReferrers() bool { return g.IsPin && g.Effect.Kind == "claim" }

// ParentColumns lists the columns that the foreign key leads to, each after a prefix.
func (g *guard) ParentColumns(prefix string) string {
	var quoted []string
	for _, name := range g.To {
		quoted = append(quoted, prefix+identifier(name))
	}
	return strings.Join(quoted, ", ")
}

// install makes the guard, unless it is in place. That waits for all who are writing to the application's table, and
// makes later ones wait, so it gives up soon. Each step is one message, and so one transaction. It may ask to be run again.
func (g *guard) install(ctx context.Context, conn *pgx.Conn, opening bool) error {
	for step := range strings.SplitSeq(g.source, g.NextStep()) {
		for again := true; again; {
			results, err := conn.PgConn().Exec(ctx, fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED; %s; SET LOCAL lock_timeout = %d;
				DO $do_%[3]s$ BEGIN %[4]s END $do_%[3]s$; SELECT WHERE current_setting('keelwright.again', true) = 'on'`,
				excludeReplicas, batchLimit.Milliseconds(), g.Name, step)).ReadAll()
			if err != nil && opening && strings.Contains(step, g.MayWait()) {
				slog.WarnContext(ctx, "a guard is incomplete; call reserve.Migrate as the table's owner", "table", g.Effect.Label, "err", err)
				break
			} else if err != nil {
				return fmt.Errorf("guarding what is held of %s (call Migrate as its owner, while no long transaction uses it, its parents or its children): %w", g.Effect.Label, err)
			}
			again = results[len(results)-1].CommandTag.RowsAffected() > 0
		}
	}
	return nil
}
