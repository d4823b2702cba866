package agent

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
)

// docs/reference/agent.md: "each SET leaves the last scope behind".
func TestABeginOfOneScopeDoesNotReachTheNext(t *testing.T) {
	h := newHosted(t)
	h.start()
	var kept *pgx.Conn
	defer func() { kept.Close(context.Background()) }()
	borrow := func(all ...string) (transcript string, _ error) {
		return transcript, h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			if kept == nil {
				kept = must(pgx.ConnectConfig(ctx, conn.Config()))
			}
			return statements(&transcript, append([]string{"SET keelwright.scope = '" + h.handling.Load().Token + "'"}, all...)...)(ctx, kept)
		})
	}
	_, _ = borrow("BEGIN")
	if _, err := borrow(insert("a")); err != nil || kept.PgConn().TxStatus() != 'I' {
		t.Errorf("a statement by itself left the connection in the state %c, and Exec = %v", kept.PgConn().TxStatus(), err)
	}
}

// docs/reference/agent.md: "The connection behaves as one to a database of its own. Each statement commits by itself".
func TestASettingForOneQueryDoesNotReachTheNext(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE SCHEMA tenant; CREATE TABLE tenant.keys (k text)`))
	direct := must(pgx.Connect(t.Context(), h.config.Postgres))
	defer direct.Close(t.Context())
	script := statements(new(string), "SET LOCAL search_path = tenant; "+insert("a"), insert("b"))
	for name, run := range map[string]func() error{
		"control: at the server itself": func() error { return script(t.Context(), direct) },
		"through the agent":             func() error { return h.exec(script) },
	} {
		t.Run(name, func(t *testing.T) {
			defer h.db.Exec(`DELETE FROM keys; DELETE FROM tenant.keys`)
			err, tenants := run(), h.value(`SELECT coalesce(string_agg(k, '' ORDER BY k), '') FROM tenant.keys`)
			if err == nil && tenants != "a" {
				t.Errorf("it committed, and the tenant has the keys %q, want only a", tenants)
			}
		})
	}
}

// A driver that has prepared a statement goes on sending its parameters in the binary form of their first types.
func TestAPreparedStatementWritesTheRightValueAfterAColumnChangesItsType(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE prices (amount int)`))
	var kept *pgx.Conn
	defer func() { kept.Close(context.Background()) }()
	add := func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "INSERT INTO prices VALUES ($1)", 3600)
		return err
	}
	throughAgent := func() error {
		return h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			if kept == nil {
				kept = must(pgx.ConnectConfig(ctx, conn.Config()))
			}
			must(kept.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
			return add(ctx, kept)
		})
	}
	direct := must(pgx.Connect(t.Context(), h.config.Postgres))
	defer direct.Close(t.Context())
	h.check(errors.Join(add(t.Context(), direct), throughAgent()))
	must(h.db.Exec(`ALTER TABLE prices ALTER amount TYPE real`))
	wrong := `SELECT coalesce(string_agg(amount::text, ' '), '') FROM prices WHERE amount <> 3600`
	if h.check(add(t.Context(), direct)); h.value(wrong) != "" {
		t.Fatal("the control failed: the server itself stored a wrong value")
	}
	if err := throughAgent(); h.value(wrong) != "" {
		t.Errorf("3600 was stored as %s, and Exec = %v", h.value(wrong), err)
	}
}
