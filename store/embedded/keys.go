package embedded

import (
	"bytes"
	"context"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// pageRows is how many rows are read from the tables at a time, so that they are not in use while a caller's code runs.
const pageRows = 4096

// Keys yields, in the order of their bytes, the service's keys that have a value or a count other than 0.
// It takes no lock, so it is no snapshot: a key that is added or removed meanwhile may be yielded or not.
// An error ends the iteration. A shard yields its own keys, and the copies of any that are moving.
func (db *DB) Keys(service string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if err := db.awaitVerdict(context.Background(), service); err != nil {
			yield("", err)
			return
		}
		service, _, err := db.shardOf(service)
		if err == nil {
			_, err = db.writeBehind()
		}
		prefix := appendRowName(nil, service, "")
		for after := []byte(nil); err == nil; {
			var page []write
			if page, err = db.tables.page(prefix, after); len(page) == 0 {
				break
			}
			for _, row := range page {
				if after = row.key; !yield(string(row.key[len(prefix):]), nil) {
					return
				}
			}
		}
		if err = db.check(err); err != nil {
			yield("", err)
		}
	}
}

// page returns copies of the first few rows that have the prefix and come after a key, which may be nil.
func (t tables) page(prefix, after []byte) (rows []write, err error) {
	const pageBytes = 4 << 20
	from := prefix
	if bytes.Compare(after, prefix) >= 0 {
		from = append(bytes.Clone(after), 0)
	}
	err = t.iterate(from, func(it *pebble.Iterator) error {
		size := 0
		for it.First(); it.Valid() && bytes.HasPrefix(it.Key(), prefix) && len(rows) < pageRows && size < pageBytes; it.Next() {
			rows = append(rows, write{key: bytes.Clone(it.Key()), value: bytes.Clone(it.Value())})
			size += len(it.Value())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}
