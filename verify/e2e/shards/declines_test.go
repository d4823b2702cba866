package shards

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// A depositor makes a deposit within the function of Run.
type depositor func(ctx context.Context, deposit string) error

func inAStep(ctx context.Context, deposit string) error {
	_, err := keelwright.Step(keelwright.By(ctx, customerOf(deposit)), service, []byte(deposit))
	return err
}

func TestADeclineEndsTheSameTriesBeforeAndAfterASplit(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	c, call := b.dial("desk"), b.serveHTTP()
	joined := func(ctx context.Context, deposit string) error {
		return call(ctx, customerOf(deposit), "/deposit", deposit)
	}
	carelessly := func(deposit depositor, names ...string) error {
		_, err := patiently(func() (keelwright.Result, error) {
			return c.Run(b.ctx(), func(ctx context.Context) error {
				for _, name := range names {
					_ = deposit(ctx, name) // the try must end by itself
				}
				return nil
			})
		})
		return err
	}
	var kept []string
	for _, when := range []string{"before", "after"} {
		for way, deposit := range map[string]depositor{"steps": inAStep, "calls": joined} {
			credit, debit := fmt.Sprintf("%s/%s-%s", customerIn(false), way, when), customerIn(true)+declined
			if err := carelessly(deposit, credit+"-half", debit); !wasDeclined(err) {
				t.Errorf("%s the split, two %s of which the second was declined gave %v", when, way, err)
			}
			if err := carelessly(deposit, debit, credit); err != nil {
				t.Errorf("%s the split, two %s of which the first was declined gave %v", when, way, err)
			}
			kept = append(kept, credit)
		}
		check(b.mover().Spread(b.ctx(), 2))
	}
	passOn := func(ctx context.Context, deposit string) error { return call(ctx, customerIn(false), "/pass", deposit) }
	if err := carelessly(passOn, customerIn(true)+declined); !wasDeclined(err) {
		t.Errorf("a handler whose own service declined its call gave %v", err)
	}
	b.audit(kept...)
}

func wasDeclined(err error) bool {
	aborted, ok := errors.AsType[*keelwright.AbortedError](err)
	return ok && aborted.Cause == keelwright.CauseDeclined
}
