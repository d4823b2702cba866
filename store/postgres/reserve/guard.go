package reserve

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A row of [Rows] is in no table while its part is held, so the server would let the application take its key or delete
// its parent, and the commit would then fail. Guards have the server refuse those. They are in guards.sql.

// A guard is named for its definition, so that each release has those that it needs, and shares those that are the same.
type guard struct {
	Name, Schema string
	Effect       *effect

	// A guard of keys has only these: the unique keys for which a use gives every column.
	Keys [][]value

	// A guard of parents has a foreign key, and the values of a use that refer by it.
	Parent    string
	To        []string
	From      []value
	MayBeOurs bool // the commit itself may add the parent

	source string
}

// guardMark stands for a guard's name until that is known.
const guardMark = hashMark

// guardRows gives each [Rows] its guards, and returns them all.
func guardRows(schema string, effects []*effect) (all []*guard, _ error) {
	for _, e := range effects {
		if e.Kind != "insert" {
			continue
		}
		if len(e.wholeKeys) > 0 {
			all = append(all, &guard{Effect: e, Keys: e.wholeKeys})
		}
		for _, key := range e.table.foreign {
			g := &guard{Effect: e, Parent: key.SQL, MayBeOurs: e.table.rewrites ||
				slices.ContainsFunc(e.Adders, func(adder *effect) bool { return adder.Kind == "insert" && adder.table.root == key.Table })}
			for n, name := range key.From {
				if from, given := e.valueOf(name); given {
					g.From, g.To = append(g.From, from), append(g.To, identifier(key.To[n]))
				}
			}
			if len(g.From) == len(key.From) {
				all, e.Needs = append(all, g), append(e.Needs, g)
			}
		}
	}
	for _, g := range all {
		g.Name, g.Schema = guardMark, schema
		text, err := render("guards.sql", g)
		if err != nil {
			return nil, err
		}
		g.Name = fmt.Sprintf("keelwright_guard_%.8x", sha256.Sum256([]byte(text)))
		g.source = strings.ReplaceAll(text, guardMark, g.Name)
	}
	return all, nil
}

// install makes the guard, unless it is in place. That waits for all who are writing to the application's table, and
// makes later ones wait, so it gives up soon.
func (g *guard) install(ctx context.Context, conn *pgx.Conn) error {
	var there bool
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $2::text::regclass AND tgname = $1)
		OR EXISTS (SELECT FROM pg_constraint WHERE connamespace = $3::text::regnamespace AND conname = $1)`, g.Name, g.Effect.Table(), g.Schema).Scan(&there)
	if err != nil || there {
		return err
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = %d; %s", batchLimit.Milliseconds(), g.source)); err != nil {
		return fmt.Errorf("guarding the held rows of %s (call Migrate as its owner, while no long transaction writes to it or to its parents): %w", g.Effect.Label, err)
	}
	return nil
}
