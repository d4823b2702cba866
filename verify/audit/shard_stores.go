//go:build linux

package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

// A shard's ledger is rows that move with their customer. The row CUSTOMER counts that customer's charges, and each
// row CUSTOMER/NONCE is one of them. So a second owner, or a row that is lost or doubled, shows in their numbers.
type charge struct {
	N                int
	Tx, Shard, Entry string
}

func customerOf(key string) string {
	customer, _, _ := strings.Cut(key, "/")
	return customer
}

// charged is every shard's handler. It is given the store's ways to raise a count, and to add a row.
func charged(ctx context.Context, req keelwright.Request, raise func(key string) (int, error), put func(key, value string) error) error {
	o := parseOrder(string(req.Payload))
	n, err := raise(o.key)
	if err != nil {
		return err
	}
	row, err := json.Marshal(charge{n, req.Tx.String(), req.Service, entry(req)})
	must(err)
	if err := put(fmt.Sprintf("%s/%016x", o.key, rand.Uint64()), string(row)); err != nil {
		return err
	}
	return obey(ctx, o, time.Sleep)
}

func slotOfRow(key string) int { return keelwright.Slot(customerOf(key)) }

// forShards has the schema, by driver.
var forShards = map[string][]string{
	"mysql": {"CREATE TABLE charges (k varbinary(64) PRIMARY KEY, slot int, v text, INDEX (slot))"},
	"pgx": {
		"CREATE TABLE charges (k text PRIMARY KEY, slot int, v text)",
		"CREATE INDEX ON charges (slot)",
		"CREATE FUNCTION keelwright_local_tables() RETURNS text[] LANGUAGE sql AS $$SELECT ARRAY['stock', 'ledger']$$",
		"CREATE FUNCTION keelwright_slot(charges) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.slot'",
		`CREATE FUNCTION keelwright_read_slots(first int, last int) RETURNS TABLE (key text, data jsonb) LANGUAGE sql STABLE
			AS 'SELECT k, to_jsonb(c) FROM charges c WHERE slot BETWEEN first AND last'`,
		`CREATE FUNCTION keelwright_write_row(key text, data jsonb) RETURNS void LANGUAGE sql
			AS 'INSERT INTO charges SELECT * FROM jsonb_populate_record(NULL::charges, data)'`,
		"CREATE FUNCTION keelwright_delete_slots(first int, last int) RETURNS void LANGUAGE sql AS 'DELETE FROM charges WHERE slot BETWEEN first AND last'",
	},
}

type shardStore interface {
	keelwright.Store
	Close() error
}

func openShard(kind, dir, name string) (shardStore, error) {
	switch kind {
	case "postgres":
		return postgres.Open(context.Background(), postgreSQL.source(home(dir, name)), func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			return charged(ctx, req, func(key string) (n int, err error) {
				const raise = "INSERT INTO charges VALUES ($1, $2, '1') ON CONFLICT (k) DO UPDATE SET v = (charges.v::int + 1)::text RETURNING v::int"
				err = tx.QueryRow(ctx, raise, key, slotOfRow(key)).Scan(&n)
				return n, err
			}, func(key, value string) error {
				_, err := tx.Exec(ctx, "INSERT INTO charges VALUES ($1, $2, $3)", key, slotOfRow(key), value)
				return err
			})
		})
	case "mariadb":
		return mysql.Open(context.Background(), databases[kind].source(home(dir, name)), func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
			return charged(ctx, req, func(key string) (n int, err error) {
				if _, err = tx.ExecContext(ctx, "INSERT INTO charges VALUES (?, ?, '1') ON DUPLICATE KEY UPDATE v = v + 1", key, slotOfRow(key)); err == nil {
					err = tx.QueryRowContext(ctx, "SELECT v FROM charges WHERE k = ?", key).Scan(&n)
				}
				return n, err
			}, func(key, value string) error {
				return chargeCopier{}.WriteRow(ctx, tx, mysql.SlotRow{Key: []byte(key), Value: []byte(value)})
			})
		}, mysql.WithSlotCopier(chargeCopier{}), mysql.WithShardedTable("charges", "slot"),
			mysql.WithLocalTables("stock", "ledger"))
	}
	return embedded.Open(filepath.Join(dir, name), func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		put := func(key, value string) error { return tx.Put(key, []byte(value)) }
		return charged(ctx, req, func(key string) (int, error) {
			if err := tx.Lock(key); err != nil {
				return 0, err
			}
			value, err := tx.Get(key)
			n, _ := strconv.Atoi(string(value)) // 0 if there is none
			return n + 1, errors.Join(err, put(key, strconv.Itoa(n+1)))
		}, put)
	}, embedded.WithShardKey(customerOf))
}

type chargeCopier struct{}

func (chargeCopier) ReadSlots(ctx context.Context, tx mysql.Tx, first, last int, from string, limit int) (found []mysql.SlotRow, _ error) {
	rows, err := tx.QueryContext(ctx, "SELECT k, v FROM charges WHERE slot BETWEEN ? AND ? AND k >= ? ORDER BY k LIMIT ?", first, last, from, limit)
	if err == nil {
		err = eachPair(rows, func(key string, value []byte) { found = append(found, mysql.SlotRow{Key: []byte(key), Value: value}) })
	}
	return found, err
}

func (chargeCopier) WriteRow(ctx context.Context, tx mysql.Tx, row mysql.SlotRow) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO charges VALUES (?, ?, ?)", row.Key, slotOfRow(string(row.Key)), string(row.Value))
	return err
}

func (chargeCopier) DeleteSlots(ctx context.Context, tx mysql.Tx, first, last int) error {
	_, err := tx.ExecContext(ctx, "DELETE FROM charges WHERE slot BETWEEN ? AND ?", first, last)
	return err
}

func eachPair(rows *sql.Rows, each func(key string, value []byte)) error {
	defer rows.Close()
	for rows.Next() {
		var key, value []byte
		if err := rows.Scan(&key, &value); err != nil {
			return err
		}
		each(string(key), value)
	}
	return rows.Err()
}

// serveShard is a shard's process. A store that is wrapped cannot be a shard, so its locks are watched, and a vote stands for its being asked.
func serveShard(ctx context.Context, s settings, record *recorder) error {
	name := record.node
	st, err := openShard(s.Stores[name], ".", name)
	if err != nil {
		return err
	}
	options := s.serviceOptions(record)
	if _, err := os.Stat(splitFile); err == nil && name == shards[0] {
		options = append(options, keelwright.WithShards(1))
	} else if name == shards[0] { // the others may have been quicker to start
		must(os.Setenv("KEELWRIGHT_SHARDED", "never"))
	}
	watching, stop := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() { watchHeld(watching, record, name, st) })
	record.add(event{Kind: up, Since: now()})
	err = keelwright.Serve(ctx, serviceProfile(name), st, options...)
	stop()
	watcher.Wait() // which closes the store
	return err
}

// readShard records each charge as an entry of the shard that made it, and as a row of the one that has it now.
func (r *rig) readShard(name string) error {
	st, err := openShard(r.Stores[name], r.dir, name)
	if err != nil {
		return err
	}
	defer st.Close()
	each := func(key string, value []byte) {
		var c charge
		if json.Unmarshal(value, &c.N) == nil {
			r.record.add(event{Kind: rowFound, Node: name, Work: key, Left: c.N})
			return
		}
		must(json.Unmarshal(value, &c))
		r.record.add(event{Kind: rowFound, Node: name, Work: customerOf(key), Count: c.N, Peer: c.Shard})
		r.noteEntry(c.Shard, c.Tx, c.Entry)
	}
	if db, ok := st.(*embedded.DB); ok {
		for key, err := range db.Keys(name) {
			value, err2 := db.Get(name, key)
			if err := errors.Join(err, err2); err != nil {
				return err
			}
			each(key, value)
		}
		return r.noteHeld(name, st)
	}
	db := databases[r.Stores[name]].connect(home(r.dir, name))
	defer db.Close()
	rows, err := db.Query("SELECT k, v FROM charges")
	if err != nil {
		return err
	}
	return errors.Join(eachPair(rows, each), r.noteHeld(name, st))
}
