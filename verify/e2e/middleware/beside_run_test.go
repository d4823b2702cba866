package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// The function of Run uses its request's context in place of its own, and ignores the error.
func TestNothingCommitsByARequestsContextInTheMiddleOfRun(t *testing.T) {
	w := newWorld(t, httpProtocol)
	yard := must(embedded.Open(t.TempDir(), func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("taken", 1) }))
	t.Cleanup(func() { check(yard.Close()) })
	w.cluster.Serve(yard, "yard")
	const insert = `INSERT INTO orders (text) VALUES ('stray')`
	take := keelwright.Op{Service: "yard"}
	step := func(ctx context.Context) error { return second(keelwright.Step(ctx, "yard", nil)) }
	slips := map[string]func(context.Context, *sql.DB, *sql.Tx) error{
		"a statement":         func(ctx context.Context, db *sql.DB, _ *sql.Tx) error { return second(db.ExecContext(ctx, insert)) },
		"an open Tx":          func(ctx context.Context, _ *sql.DB, tx *sql.Tx) error { return second(tx.ExecContext(ctx, insert)) },
		"a Tx and no context": func(_ context.Context, _ *sql.DB, tx *sql.Tx) error { return second(tx.Exec(insert)) },
		"Commit":              func(ctx context.Context, _ *sql.DB, _ *sql.Tx) error { return second(w.client.Commit(ctx, take)) },
		"Run":                 func(ctx context.Context, _ *sql.DB, _ *sql.Tx) error { return second(w.client.Run(ctx, step)) },
		"Exec": func(ctx context.Context, _ *sql.DB, _ *sql.Tx) error {
			return second(w.client.Exec(ctx, []keelwright.Op{take}))
		},
		"Submit": func(ctx context.Context, _ *sql.DB, _ *sql.Tx) error {
			return w.client.Submit(ctx, must(w.client.Begin(ctx, take)))
		},
		"Update": func(ctx context.Context, _ *sql.DB, _ *sql.Tx) error {
			return yard.Update(ctx, "yard", func(tx *embedded.Tx) error { return tx.Add("taken", 1) })
		},
	}
	desk := w.start("desk", 1, func(request context.Context, db *sql.DB, name string) error {
		tx := must(db.BeginTx(request, nil))
		defer tx.Rollback()
		var refusal error
		_, err := w.client.Run(request, func(context.Context) error { refusal = slips[name](request, db, tx); return nil })
		if !errors.Is(refusal, keelwright.ErrInvalid) || !errors.Is(err, keelwright.ErrAborted) {
			t.Errorf("%s in the middle of Run gave %v, and Run gave %v", name, refusal, err)
		}
		if err := slips[name](request, db, tx); err != nil {
			t.Errorf("%s after Run: %v", name, err)
		}
		kept := keelwright.Outside(request)
		earlier := must(db.BeginTx(kept, nil))
		defer earlier.Rollback()
		_, err = w.client.Run(request, func(context.Context) error { refusal = slips[name](kept, db, earlier); return nil })
		if !errors.Is(refusal, keelwright.ErrInvalid) || !errors.Is(err, keelwright.ErrAborted) {
			t.Errorf("%s that said before Run that it is outside gave %v, and Run gave %v", name, refusal, err)
		}
		_, err = w.client.Run(request, func(context.Context) error {
			meant := keelwright.Outside(request)
			apart := must(db.BeginTx(meant, nil))
			defer apart.Rollback()
			return slips[name](meant, db, apart)
		})
		if err != nil {
			t.Errorf("%s that says it is outside: %v", name, err)
		}
		return nil
	})
	for name := range slips {
		check(desk.call(outside, name))
	}
}

func second[T any](_ T, err error) error { return err }

// With a key, every error but ErrUnknown says that no try has committed.
func TestNoMistakeOfACallerMakesACommittedKeyLookFree(t *testing.T) {
	w := newWorld(t, httpProtocol)
	billing := w.start("billing", 1, record)
	client := must(keelwright.Dial(t.Context(), w.cluster.ClientProfile("kiosk")))
	defer client.Close()
	charge := func(ctx context.Context) error { return billing.call(ctx, "tea") }
	first := must(client.Run(outside, charge, keelwright.Key("billing", "used")))
	ended, end := context.WithCancel(outside)
	end()
	for name, try := range map[string]func(keelwright.TxOption) (keelwright.Result, error){
		"a bare context":   func(key keelwright.TxOption) (keelwright.Result, error) { return client.Run(t.Context(), charge, key) },
		"an ended context": func(key keelwright.TxOption) (keelwright.Result, error) { return client.Run(ended, charge, key) },
		"no function":      func(key keelwright.TxOption) (keelwright.Result, error) { return client.Run(outside, nil, key) },
		"no operations":    func(key keelwright.TxOption) (keelwright.Result, error) { return client.Exec(outside, nil, key) },
		"a nested Run": func(key keelwright.TxOption) (result keelwright.Result, err error) {
			_, _ = client.Run(outside, func(ctx context.Context) error { result, err = client.Run(ctx, charge, key); return nil })
			return result, err
		},
	} {
		if result, err := try(keelwright.Key("billing", "used")); !errors.Is(err, keelwright.ErrUnknown) && (err != nil || result.ID != first.ID) {
			t.Errorf("with %s, a committed key gives %+v, %v", name, result, err)
		}
		if _, err := try(keelwright.Key("billing", "free")); err == nil {
			t.Errorf("with %s, a free key gives no error", name)
		}
	}
}

// The function uses its own context where that cannot join, and ignores the error.
func TestARefusalOfTheFunctionsOwnContextAbortsTheTry(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, _ := w.open("desk")
	earlier := must(db.BeginTx(outside, nil))
	defer earlier.Rollback()
	for name, slip := range map[string]func(context.Context) error{
		"Commit": func(ctx context.Context) error { return second(w.client.Commit(ctx, keelwright.Op{Service: "desk"})) },
		"Run": func(ctx context.Context) error {
			return second(w.client.Run(ctx, func(context.Context) error { return nil }))
		},
		"an earlier Tx": func(ctx context.Context) error { return second(earlier.ExecContext(ctx, `SELECT 1`)) },
	} {
		err := w.run(func(ctx context.Context) error {
			defer slip(ctx)
			return record(ctx, db, "half")
		})
		if !errors.Is(err, keelwright.ErrAborted) {
			t.Errorf("after %s was refused, Run gave %v", name, err)
		}
	}
	w.want(&service{db: db}, "")
}
