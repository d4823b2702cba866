//go:build linux

package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// A store is a service's data, with a ledger that has an entry for each time a part was applied.
type store interface {
	keelwright.Store
	entries(each func(tx keelwright.ID, payload string)) error
	Close() error
}

// stores opens each kind of store, given the run's directory.
var stores = map[string]func(dir, service string) (store, error){
	"plain":    openPlain,
	"embedded": openEmbedded,
	"postgres": openPostgres,
	"queued":   openQueued,
	"mariadb":  openMariaDB,
	"reserve":  openReserve,
}

type embeddedStore struct{ *embedded.DB }

func openEmbedded(dir, service string) (store, error) {
	db, err := embedded.Open(filepath.Join(dir, service), func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		o := parseOrder(string(req.Payload))
		if err := tx.Put(o.key, req.Payload); err != nil {
			return err
		}
		tx.Record([]byte(entry(req)))
		return obey(ctx, o, time.Sleep)
	})
	return embeddedStore{db}, err
}

func (s embeddedStore) entries(each func(keelwright.ID, string)) error {
	for entry, err := range s.Ledger(1) {
		if err != nil {
			return err
		}
		each(entry.Tx, string(entry.Data))
	}
	return nil
}

// readStores adds to the record what the services' own data says, once they have stopped.
func (r *rig) readStores() {
	if r.StaysEarlier {
		r.attempt(func() {
			r.spawn(reader, true, exec.Command(filepath.Join(r.Earlier, "audit")), roleVariable+"="+reader)
			r.reap(reader, patience)
		})
		return
	}
	for _, service := range r.services() {
		if err := r.readStore(service); err != nil {
			r.record.add(event{Kind: broke, Node: service, Text: err.Error()})
		}
	}
}

func (r *rig) readStore(service string) error {
	if r.usesLibraries() {
		return r.readRuns(service)
	}
	if r.isShard(service) {
		return r.readShard(service)
	}
	st, err := stores[r.Stores[service]](r.dir, service)
	if err != nil {
		return err
	}
	err = r.noteHeld(service, st)
	if st, ok := st.(reserveStore); ok {
		err = errors.Join(err, r.takeStock(service, st.source))
	}
	if st, ok := st.(sqlStore); ok && r.Habits.Seats {
		err = errors.Join(err, r.countSeats(service, st))
	}
	return errors.Join(err, st.entries(func(tx keelwright.ID, payload string) { r.noteEntry(service, tx.String(), payload) }), st.Close())
}

func (r *rig) noteHeld(service string, st keelwright.Store) error {
	held, err := st.Held(context.Background())
	for _, part := range held {
		r.record.add(event{Kind: stillHeld, Node: service, Tx: part.Tx.String()})
	}
	return err
}

func (r *rig) noteEntry(service, tx, payload string) {
	if o := parseOrder(payload); o.then == book {
		r.record.add(event{Kind: booked, Node: service, Booking: o.work, Text: payload})
	} else {
		r.record.add(event{Kind: applied, Node: service, Tx: tx, Text: payload})
	}
}

// watchedFromOutside reports whether a service cannot record its own locks: one replica may take a lock
// and another free it, and joined work is not seen at all.
func (s settings) watchedFromOutside(service string) bool {
	return s.replicated(service) || s.joins(service)
}

// watchHeld records such a service's locks. Each is dated from the first look that found it to the last.
func watchHeld(ctx context.Context, record *recorder, service string, st shardStore) {
	defer st.Close()
	var before map[keelwright.Part]time.Duration // when each was last known to be held
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		since := now()
		parts, err := st.Held(ctx)
		if err != nil {
			continue // the server is down
		}
		held := map[keelwright.Part]time.Duration{}
		for _, part := range parts {
			if held[part] = since; before[part] == 0 {
				record.add(event{Kind: restored, Node: service, Tx: part.Tx.String()})
				held[part] = now()
			}
		}
		for part, at := range before {
			if held[part] == 0 {
				record.add(event{Kind: released, Node: service, Tx: part.Tx.String(), At: at})
			}
		}
		before = held
	}
}
