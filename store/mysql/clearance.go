package mysql

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// A petition has what a transaction needs of another connection, between its last statement and its vote. The server takes several
// times as long to count its migrations as to run a plain statement, and a copy costs a flush. So concurrent votes share both.
type petition struct {
	part       keelwright.Part
	copy       string   // rows for keelwright_copy, if it needs any
	services   []string // that those add to the glossary
	isCounted  bool     // a precedent stands for its count of migrations
	needsFloor bool     // it has not read that itself. If its reads lock, that would be in Forget's way.
}

// A clearance answers some petitions.
type clearance struct {
	life    string            // see serverLife
	current *survey           // nil if the latest is not
	floors  map[string]string // by series
}

func (c clearance) isBelowFloor(part keelwright.Part) bool {
	return string(sqlstore.Key(part)) < c.floors[string(seriesOf(part))]
}

// clear asks only for what no precedent stands for.
func (t *transaction) clear(ctx context.Context, p petition) (c clearance, err error) {
	s, ran, counted := t.store, t.session.swapRecord(record{}), time.Now()
	isComparable := t.isShort() && !ran.isPartial && !p.needsFloor
	if isComparable {
		if earlier, found := t.findPrecedent(ran.statements); found {
			counted, p.isCounted = earlier, true
		}
	}
	if c.life = t.session.life; !p.isCounted || p.copy != "" {
		c, err = s.petition(ctx, p)
	}
	if p.isCounted {
		c.current = t.survey
		s.cleared.Store(new(time.Now()))
	}
	if t.life = c.life; isComparable && c.current != nil {
		t.shown = precedent{statements: ran.statements, counted: counted}
	}
	return c, err
}

// petition keeps those that need no copy from waiting for another's flush.
func (s *Store) petition(ctx context.Context, p petition) (clearance, error) {
	if p.copy == "" {
		return s.clearing.ask(ctx, p)
	}
	return s.copying.ask(ctx, p)
}

func (s *Store) clear(petitions []petition) (c clearance, _ error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	conn, err := s.aside.Conn(ctx)
	if err != nil {
		return c, err
	}
	defer conn.Close()
	session, err := sessionOf(conn)
	if err != nil {
		return c, err
	}
	var copies []string
	var works []keelwright.Part
	isCounted := true
	for _, p := range petitions {
		isCounted = isCounted && p.isCounted
		if p.copy != "" {
			copies = append(copies, p.copy)
		}
		if p.needsFloor {
			works = append(works, p.part)
		}
	}
	latest := s.surveyed.Load()
	var now reading
	var steps []step
	if isCounted {
		steps = []step{ask(`SELECT `+provided(`NOT @@read_only`, serverLife), &now.life)}
	} else {
		steps = now.steps(session, latest)
	}
	if works != nil {
		var series, below string
		c.floors = map[string]string{}
		steps = append(steps, step{text: `SELECT series, below FROM keelwright_floor WHERE series IN ` + list(works, seriesOf),
			columns: []any{&series, &below}, each: func() { c.floors[series] = below }})
	}
	if copies != nil {
		// A copy is before its part in the log, so a server that has the part has the copy. After a switchover, a privileged
		// user's row would reach no other server.
		slices.Sort(copies)
		if !isCounted {
			steps = append(steps, s.flavor.refuseIf(`@@read_only`, errReadOnly))
		}
		steps = append(steps, do(`INSERT IGNORE INTO keelwright_copy VALUES `+strings.Join(copies, ",")))
	}
	err = s.flavor.together(ctx, conn, nil, steps...)
	if now.readOnly || errors.Is(err, errReadOnly) || number(err) == outOfRange {
		s.leave(conn)
		return c, errReadOnly
	}
	if err != nil {
		return c, err
	}
	for _, p := range petitions {
		s.glossary.add(now.life, p.services)
	}
	if c.life = now.life; now.confirms(latest) {
		c.current = latest
		s.cleared.Store(new(time.Now()))
	}
	return c, s.flavor.check(now.server)
}
