package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	services = 8
	stocked  = 1_000_000_000 // units in each row, so that nothing sells out
	primers  = 65            // bookings that open connections before the clock starts; each has rows of its own

	stockTable    = `CREATE TABLE stock (item int PRIMARY KEY, free int NOT NULL CHECK (free >= 0))`
	bookingsTable = `CREATE TABLE bookings (booking int PRIMARY KEY, item int NOT NULL)`
)

var errSoldOut = errors.New("sold out")

func serviceName(i int) string { return "service" + strconv.Itoa(i) }

type booking struct {
	ID    int
	Due   time.Duration // from the start of the warm-up
	Parts []part
}

type part struct{ Service, Item int }

// payload is what a service is sent, in any language: the booking and the item, with a space between them.
func payload(b booking, p part) []byte { return fmt.Append(nil, b.ID, p.Item) }

func parse(payload []byte) (id, item int, err error) {
	first, second, _ := strings.Cut(string(payload), " ")
	if id, err = strconv.Atoi(first); err == nil {
		item, err = strconv.Atoi(second)
	}
	return id, item, err
}

type execer interface {
	ExecContext(context.Context, string, ...any) (sql.Result, error)
}

// work is a part as an application would write it: it looks at the first statement's result before it sends the second.
func (e *engine) work(ctx context.Context, tx execer, payload []byte) error {
	id, item, err := parse(payload)
	if err != nil {
		return err
	}
	taken, err := tx.ExecContext(ctx, e.take, item)
	if err != nil {
		return err
	} else if n, _ := taken.RowsAffected(); n == 0 {
		return errSoldOut
	}
	_, err = tx.ExecContext(ctx, e.record, id, item)
	return err
}

// transact is the application's own handler, which is the same whether or not it joins.
func (e *engine) transact(ctx context.Context, db *sql.DB, payload []byte) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if err := e.work(ctx, tx, payload); err != nil {
		return err
	}
	return tx.Commit()
}

// rows is how many the stock table has, numbered from 0.
func (s settings) rows() int { return s.Items + primers }

func (s settings) drawPrimers() []booking {
	plan := make([]booking, primers)
	for i := range plan {
		plan[i].ID = i
		for service := range services {
			plan[i].Parts = append(plan[i].Parts, part{service, s.Items + i})
		}
	}
	return plan
}

// draw returns bookings that arrive at random times at the given rate.
func (s settings) draw(rate, firstID int) (plan []booking) {
	random := rand.New(rand.NewPCG(s.Seed, uint64(rate)))
	cumulative := make([]float64, s.Items)
	var total float64
	for i := range cumulative {
		total += math.Pow(float64(i+1), -s.Skew)
		cumulative[i] = total
	}
	for due := time.Duration(0); due < s.Warmup+s.Duration; due += time.Duration(random.ExpFloat64() * 1e9 / float64(rate)) {
		b := booking{ID: firstID + len(plan), Due: due}
		for _, service := range random.Perm(services)[:2+random.IntN(services-1)] {
			item, _ := slices.BinarySearch(cumulative, random.Float64()*total)
			b.Parts = append(b.Parts, part{service, item})
		}
		plan = append(plan, b)
	}
	return plan
}
