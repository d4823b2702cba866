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
// and EXECUTE. The application may drop them between two loans, so each loan asks which are there. A name is a hash of the text.
const (
	lentPrefix = "keelwright_"

	// readLentPlans gives their names, and when the first was prepared.
	readLentPlans = `(SELECT pg_catalog.string_agg(name, ' '), pg_catalog.min(prepare_time) FROM pg_catalog.pg_prepared_statement() WHERE name ^@ '` + lentPrefix + `')`
)

func (b *borrowed) send(ctx context.Context, s script) ([]string, error) {
	var text strings.Builder
	for _, each := range s {
		name, isNew := b.planFor(each)
		if name == "" {
			text.WriteString(script{each}.String())
			continue
		} else if isNew {
			text.WriteString(`PREPARE ` + name + ` AS ` + each.sql + ";\n")
		}
		args := make([]string, len(each.args))
		for i, arg := range each.args {
			args[i] = quote(arg)
		}
		text.WriteString(strings.TrimSuffix(`EXECUTE `+name+`(`+strings.Join(args, ", ")+`)`, "()") + ";\n")
	}
	row, err := b.Run(ctx, text.String())
	if err != nil { // nobody knows how far it got
		b.unsureOfPlans = true
	}
	return row, err
}

// planFor returns the name under which a statement is run, or "" if it is sent whole.
func (b *borrowed) planFor(s statement) (name string, isNew bool) {
	if verb, _, _ := strings.Cut(s.sql, " "); s.once || b.unsureOfPlans || verb != "SELECT" && verb != "INSERT" {
		return "", false
	}
	sum := sha256.Sum256([]byte(s.sql))
	switch name = lentPrefix + hex.EncodeToString(sum[:8]); {
	case slices.Contains(b.plans, name):
		return name, false
	case len(b.plans) >= maxPlans:
		return "", false
	}
	b.plans = append(b.plans, name)
	return name, true
}

// sightingLife is how long the store goes by having seen a lent session on its own server. A failover can make that
// untrue at any time, which is why it also looks for each prepared transaction.
const sightingLife = 2 * time.Second

// A lentSession is known by its process, and by the microsecond at which it first prepared one of the store's statements.
type lentSession struct {
	pid       int64
	firstPlan string
}

// sightings has the start of each lent session that the store has lately seen.
type sightings struct {
	mu      sync.Mutex
	since   time.Time
	started map[lentSession]time.Time
}

// find calls look unless it has seen the session.
func (s *sightings) find(session lentSession, look func() (time.Time, error)) (time.Time, error) {
	s.mu.Lock()
	if time.Since(s.since) > sightingLife {
		s.since, s.started = time.Now(), map[lentSession]time.Time{}
	}
	recent := s.started
	started, ok := recent[session]
	s.mu.Unlock()
	if ok {
		return started, nil
	}
	started, err := look()
	if err == nil && session.firstPlan != "" {
		s.mu.Lock()
		defer s.mu.Unlock()
		recent[session] = started
	}
	return started, err
}
