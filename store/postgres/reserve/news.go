package reserve

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// These bound one answer, which has the same time limit as a batch. It ends with the batch that takes its reservations past pageBytes.
const (
	pageRows  = 256
	pageBytes = 4 << 20
)

// follow takes in the rows that other replicas have written, or that this one wrote without hearing the answer.
// After an error the mirror must not be used. Numbers have 8 bytes, and arrays are in PostgreSQL's binary format:
//
//	last batch | its token | horizon | floors
//	'r' | batch | parts | details | effects     for each row of keelwright_reserved, in order
//	'e' | committed | vetoed                    for each row of keelwright_log
func (m *mirror) follow(news []byte) error {
	if len(news) == 0 {
		return nil
	}
	r := reader{rest: news}
	last, token, horizon := r.number(), r.number(), r.number()
	m.entries += last - m.seen
	m.seen, m.token = last, token
	var floors []keelwright.Epoch
	for _, floor := range r.array(epochBytes) {
		floors = append(floors, keelwright.Epoch{Series: binary.BigEndian.Uint64(floor), Number: binary.BigEndian.Uint32(floor[8:])})
	}
	m.forget(floors)

	const idBytes = len(keelwright.ID{})
	for len(r.rest) > 0 {
		switch r.take(1)[0] {
		case 'r':
			batch, parts, details, effects := r.number(), r.array(idBytes), r.array(0), r.array(1)
			if len(details) != len(parts) || len(effects) != len(parts) {
				return errBadNews
			}
			for i, key := range parts {
				// The effects begin with jsonb's version. Copies keep one held part from pinning the whole answer.
				m.hold(sqlstore.Part(key), &reservation{details: bytes.Clone(details[i]), effects: bytes.Clone(effects[i][1:])}, batch)
				if bytes.Contains(effects[i], []byte(`"claim `)) {
					m.claims[sqlstore.Part(key)] = nil
				}
			}
		case 'e':
			for _, committed := range []bool{true, false} {
				for _, key := range r.array(idBytes) {
					m.end(sqlstore.Part(key), committed)
				}
			}
		default:
			return errBadNews
		}
	}
	// A part from before the horizon has ended or has been written again, perhaps in a row that is pruned or on a later page.
	for part, held := range m.held {
		if held.batch < horizon {
			delete(m.held, part)
		}
	}
	if r.failed {
		return errBadNews
	}
	return nil
}

var errBadNews = errors.New("reserve: keelwright_log or keelwright_reserved has a row that the store did not write")

// A reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) take(n int) (taken []byte) {
	if n < 0 || n > len(r.rest) {
		r.rest, r.failed = nil, true
		return make([]byte, 8)
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *reader) number() int64 { return int64(binary.BigEndian.Uint64(r.take(8))) }
func (r *reader) length() int   { return int(int32(binary.BigEndian.Uint32(r.take(4)))) }

// array reads an array whose elements each have at least minBytes.
func (r *reader) array(minBytes int) [][]byte {
	dimensions := r.length()
	r.take(8) // whether it has nulls, and the elements' type
	if dimensions == 0 {
		return nil
	}
	count := r.length()
	r.take(4) // the first index
	elements := make([][]byte, 0, max(min(count, maxOps), 0))
	for range count {
		element := r.take(r.length())
		if r.failed || len(element) < minBytes {
			r.rest, r.failed = nil, true
			return nil
		}
		elements = append(elements, element)
	}
	return elements
}
