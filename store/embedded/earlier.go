package embedded

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/storage/wal"
)

// An earlier store has format 1 or 2, and has been read to the end of its log. Its formats are those of format.go,
// except that ids are short, that no claim states its needs, and that in format 1 a record has no roster.
type earlier struct {
	tables    tables
	version   byte
	through   uint64
	lastEntry uint64
	held      map[string][]byte // each part's record
	rows      map[string]state  // those that the log has changed
	changes   checkpoint        // what the log adds to the tables, in their own format
}

// readEarlier writes nothing. It returns nil for a store that needs no upgrade, and an error for one that is not drained.
func readEarlier(t tables, fs vfs.FS, logDir string) (*earlier, error) {
	e := &earlier{tables: t, held: map[string][]byte{}, rows: map[string]state{}}
	mark, err := t.first([]byte{keyCheckpoint})
	if err != nil {
		return nil, err
	}
	d := decoder{rest: mark}
	if e.version = d.byte(); e.version >= versionLongIDs && e.version != versionUpgrading {
		_, _, _, err := t.checkpoint() // which refuses a later build's format
		return nil, err
	}
	if e.through, e.lastEntry = d.uint64(), d.uint64(); d.end() != nil {
		return nil, d.end()
	}
	err = t.scan([]byte{keyHeld}, func(key, value *decoder) error {
		e.held[string(shortPart(key))] = bytes.Clone(value.fixed(len(value.rest)))
		return nil
	})
	if err != nil {
		return nil, err
	}
	first, last, err := wal.Read(fs, logDir, e.replay)
	switch {
	case err != nil:
		return nil, err
	case e.through+1 < first || e.through != last:
		return nil, fmt.Errorf("%w: the tables end at record %d, and the log has records %d to %d", ErrDamaged, e.through, first, last)
	case len(e.held) > 0:
		return nil, fmt.Errorf("it is not drained (parts held: %d), and nothing was changed: "+
			"run its service on the earlier build and cluster, with no clients, until they are finished", len(e.held))
	}
	for name, s := range e.rows {
		e.changes.rows = append(e.changes.rows, rowState{name, s})
	}
	return e, nil
}

// shortPart returns the bytes of the part that comes next.
func shortPart(d *decoder) []byte {
	id := bytes.Clone(d.fixed(protocol.ShortIDBytes))
	return appendText(id, d.text())
}

func (e *earlier) replay(index uint64, record []byte) error {
	if index != e.through+1 { // the tables have it, or there is a gap that the caller will find
		return nil
	}
	e.through++
	d := decoder{rest: record}
	switch kind := d.byte(); kind {
	case recordUpdate:
		return e.apply(record)
	case recordPrepare:
		e.held[string(shortPart(&d))] = bytes.Clone(record)
	case recordCommit, recordAbort:
		part := string(shortPart(&d))
		prepared, ok := e.held[part]
		if delete(e.held, part); !ok {
			return fmt.Errorf("%w: record %d decides a part that is not held", ErrDamaged, index)
		} else if kind == recordCommit {
			return e.apply(prepared)
		}
	case recordVeto, recordRegister, recordForget:
	default:
		return fmt.Errorf("%w: record %d is of no known kind", ErrDamaged, index)
	}
	return nil
}

func (e *earlier) apply(record []byte) error {
	d := decoder{rest: record[1:]}
	part := shortPart(&d)
	service := string((&decoder{rest: part[protocol.ShortIDBytes:]}).text())
	if e.version > 1 {
		d.text() // the roster
	}
	for n := d.uvarint(); n > 0 && !d.bad; n-- {
		key, kept, delta, written := string(d.text()), d.byte()&keptRow != 0, d.varint(), d.byte() == 1
		if delta == 0 && !written {
			continue
		}
		name := string(appendRowName(nil, service, key))
		counted := name
		if kept { // such a row's count is the store's age
			name, counted = keptPrefix+key, keptPrefix+ageKey
		}
		s, err := e.row(counted)
		if err != nil {
			return err
		}
		if s.count += delta; written {
			s.value = d.value()
		}
		e.rows[name] = s
	}
	for n := d.uvarint(); n > 0 && !d.bad; n-- {
		e.lastEntry++
		e.changes.set(ledgerKey(e.lastEntry), appendText(append(binary.BigEndian.AppendUint64(nil, e.lastEntry), part...), d.text()))
	}
	return d.end()
}

func (e *earlier) row(name string) (state, error) {
	if s, changed := e.rows[name]; changed {
		return s, nil
	}
	return e.tables.row(name)
}

// mark is [checkpoint.mark] for what has been read.
func (e *earlier) mark(cp *checkpoint, version byte) {
	cp.through = e.through
	cp.mark(version, e.lastEntry)
}
