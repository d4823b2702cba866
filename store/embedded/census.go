package embedded

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	censusWords = 1 << 19 // 4 MiB
	censusRows  = 1 << 24 // with two bits a row it would tell nothing
)

// The census is a Bloom filter of every row that may be in the tables. It lets the first use of a
// key skip a search that would find nothing, and that costs more than all the rest of a prepare.
// It is rebuilt in the background after Open, and vouches for nothing until then.
type census struct {
	seed     maphash.Seed
	words    []atomic.Uint64
	complete atomic.Bool
}

func newCensus() *census {
	return &census{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, censusWords)}
}

// add reports whether the row is certainly new.
func (c *census) add(name string) bool {
	complete := c.complete.Load() // first: the count may end between the two
	return c.mark(maphash.String(c.seed, name)) && complete
}

// mark sets three bits in one word, for one cache miss, and reports whether any was clear.
func (c *census) mark(hash uint64) bool {
	bits := uint64(1)<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
	return c.words[hash%censusWords].Or(bits)&bits != bits
}

func (db *DB) takeCensus() {
	finished := false
	err := db.tables.iterate([]byte{keyRow}, func(it *pebble.Iterator) error {
		it.First()
		for rows := 0; it.Valid() && rows < censusRows && db.err() == nil; rows++ {
			db.census.mark(maphash.Bytes(db.census.seed, it.Key()))
			it.Next()
		}
		finished = !it.Valid()
		return nil
	})
	db.census.complete.Store(db.check(err) == nil && finished)
}
