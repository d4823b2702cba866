package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/postgres/proxy"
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

// A library probes one of the application's own connections, and connects to the proxy with what it finds.
func TestAPoolsSettingsAreObeyedOrRefused(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE ROLE clerk; CREATE SCHEMA "a b\'s" AUTHORIZATION clerk;
		CREATE TABLE "a b\'s".keys (k text, tenant text DEFAULT current_setting('app.tenant', true)); GRANT ALL ON "a b\'s".keys TO clerk`))
	// compare runs a query on a connection that has been set up, and then through the agent.
	compare := func(t *testing.T, setUp, query string) (refusal error) {
		direct := must(pgx.Connect(t.Context(), h.config.Postgres))
		defer direct.Close(t.Context())
		must(direct.Exec(t.Context(), setUp))
		var options, want string
		h.check(errors.Join(direct.QueryRow(t.Context(), proxy.Probe).Scan(&options), direct.QueryRow(t.Context(), query).Scan(&want)))
		return h.exec(func(ctx context.Context, other *pgx.Conn) error {
			config := other.Config()
			config.RuntimeParams["options"] = options
			conn, err := pgx.ConnectConfig(ctx, config)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			for _, before := range []string{"SET keelwright.scope = '" + h.handling.Load().Token + "'", "BEGIN", "COMMIT", "BEGIN", "ROLLBACK"} {
				var got string
				if _, err := conn.Exec(ctx, before); err != nil {
					return err
				} else if err := conn.QueryRow(ctx, query).Scan(&got); err != nil || got != want {
					t.Errorf("after %s it gave %q and %v, and the server gives %q", before, got, err, want)
				}
			}
			_, err = other.Exec(ctx, insert("a")) // this connection has no settings
			return err
		})
	}

	h.check(compare(t, `SET search_path = "a b\'s"; SET timezone = 'Asia/Tokyo'; SET app.tenant = 'acme'; SET datestyle = 'ISO, DMY'; SET ROLE clerk`,
		`INSERT INTO keys VALUES ('b') RETURNING concat_ws(' ', current_user, tenant, '01/02/2030 00:00+00'::timestamptz)`))
	h.want("a")
	for setUp, words := range map[string]string{
		"SET default_transaction_isolation = 'repeatable read'": "READ COMMITTED",
		"SET default_transaction_read_only = on":                "read-only",
		"SET standard_conforming_strings = off":                 "give both the same",
	} {
		if err := compare(t, setUp, `SELECT ''`); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("after %s, Exec = %v", setUp, err)
		}
	}
	t.Run("a made-up setting that only the application's own SQL names", func(t *testing.T) {
		knownbug.Fails(t, "record-2")
		_ = compare(t, `SET app.region = 'north'`, `SELECT coalesce(current_setting('app.region', true), '')`)
	})
}

// The connections of one scope share the store's session, which remembers only the last id that any of them was given.
func TestAConnectionIsNotGivenTheIdThatAnotherInserted(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE invoices (id serial)`))
	const add = "INSERT INTO invoices DEFAULT VALUES RETURNING id"
	h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) error {
		other := must(pgx.ConnectConfig(ctx, conn.Config()))
		defer other.Close(ctx)
		must(other.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
		var own, last int
		if err := errors.Join(conn.QueryRow(ctx, add).Scan(&own), conn.QueryRow(ctx, "SELECT lastval()").Scan(&last)); err != nil || last != own {
			t.Errorf("the control failed: it inserted %d, and lastval gave %d and %v", own, last, err)
		}
		must(other.Exec(ctx, add))
		if err := conn.QueryRow(ctx, "SELECT lastval()").Scan(&last); err == nil && last != own {
			t.Errorf("it inserted %d, and lastval gave %d", own, last)
		}
		return nil
	}))
}

func TestConnectionsWithNoPasswordDoNotShutTheApplicationOut(t *testing.T) {
	h := newHosted(t)
	h.start()
	var config *pgx.ConnConfig
	h.check(h.exec(func(_ context.Context, conn *pgx.Conn) error {
		config = conn.Config()
		return nil
	}))
	for range 4100 {
		silent := must(net.Dial("tcp", net.JoinHostPort(config.Host, fmt.Sprint(config.Port))))
		defer silent.Close()
	}
	conn, err := pgx.ConnectConfig(t.Context(), config)
	h.check(err)
	conn.Close(t.Context())
}
