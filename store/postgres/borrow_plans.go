package postgres

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"
)

// The store's statements stay prepared on a lent session, as on a [direct] one. A library runs only text, so this is done with PREPARE
// and EXECUTE. The application may drop them between two loans, so each opening finds out whether they are there. A name is a hash of the text.
const (
	lentPrefix = "keelwright_"

	// readLentPlans gives their names, and when the first was prepared.
	readLentPlans = `(SELECT pg_catalog.string_agg(name, ' '), pg_catalog.min(prepare_time) FROM pg_catalog.pg_prepared_statement() WHERE name ^@ '` + lentPrefix + `')`
)

func (b *borrowed) readPlans(ctx context.Context) error {
	row, err := b.Run(ctx, `SELECT * FROM `+readLentPlans+` AS plans`)
	if err == nil {
		b.plans, b.knowsAllPlans = strings.Fields(row[0]), true
	}
	return err
}

func (b *borrowed) send(ctx context.Context, s script) ([]string, error) {
	var text strings.Builder
	for _, each := range s {
		if !b.hadNoLocks {
			each.sql = strings.ReplaceAll(each.sql, releaseLocks, failUncounted)
		}
		name, isNew := b.planFor(each)
		if isNew {
			text.WriteString(preparing(name, each))
		}
		if name == "" {
			text.WriteString(script{each}.String())
		} else {
			text.WriteString(execute(name, each))
		}
	}
	row, err := b.Run(ctx, text.String())
	if err != nil { // nobody knows how far it got
		b.unsureOfPlans = true
	}
	return row, b.explainUncounted(err)
}

// planFor returns the name under which a statement is run, or "" if it is sent whole.
func (b *borrowed) planFor(s statement) (name string, isNew bool) {
	if !isPlannable(s) || b.unsureOfPlans {
		return "", false
	}
	switch name = planName(s.sql); {
	case slices.Contains(b.plans, name):
		return name, false
	case len(b.plans) >= maxPlans || !b.knowsAllPlans:
		return "", false
	}
	b.plans = append(b.plans, name)
	return name, true
}

func isPlannable(s statement) bool {
	return !s.once && (strings.HasPrefix(s.sql, "SELECT ") || strings.HasPrefix(s.sql, "INSERT "))
}

func planName(sql string) string {
	sum := sha256.Sum256([]byte(sql))
	return lentPrefix + hex.EncodeToString(sum[:8])
}

func preparing(name string, s statement) string { return `PREPARE ` + name + ` AS ` + s.sql + ";\n" }

func execute(name string, s statement) string {
	args := make([]string, len(s.args))
	for i, arg := range s.args {
		args[i] = quote(arg)
	}
	return strings.TrimSuffix(`EXECUTE `+name+`(`+strings.Join(args, ", ")+`)`, "()") + ";\n"
}

// executing returns a script's text for a session that has all of its plans.
func executing(s script) (text string) {
	for _, each := range s {
		if isPlannable(each) {
			text += execute(planName(each.sql), each)
		} else {
			text += script{each}.String()
		}
	}
	return text
}

// sightingLife is how long the store goes by having seen a lent session on its own server. A failover can make that
// untrue at any time, which is why it also looks for each prepared transaction.
const sightingLife = 2 * time.Second

// A lentSession is known by its process, and by a sign: the random text in its badge, or the microsecond at which it first prepared one of the store's statements.
type lentSession struct {
	pid  int64
	sign string
}

// A sighting is what the store has learned of one.
type sighting struct {
	started time.Time
	plans   []string // it may have gained more since
}

// sightings has the lent sessions that the store has lately seen.
type sightings struct {
	mu     sync.Mutex
	since  time.Time
	recent map[lentSession]sighting
}

// find calls look unless it has seen the session.
func (s *sightings) find(session lentSession, look func() (sighting, error)) (sighting, error) {
	s.mu.Lock()
	if time.Since(s.since) > sightingLife {
		s.since, s.recent = time.Now(), map[lentSession]sighting{}
	}
	recent := s.recent
	seen, ok := recent[session]
	s.mu.Unlock()
	if ok {
		return seen, nil
	}
	seen, err := look()
	if err == nil && session.sign != "" {
		s.mu.Lock()
		defer s.mu.Unlock()
		recent[session] = seen
	}
	return seen, err
}
