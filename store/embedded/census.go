package embedded

import (
	"hash/maphash"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	firstCensusWords = 1 << 12 // 32 KiB
	censusGrowth     = 12
	censusLevels     = 3 // the last has 4.5 MiB
	rowsPerWord      = 3 // in a level that is full; about one new row in 200 then looks old

	censusRows = 1 << 24 // with two bits a row it would tell nothing
)

// The census is a Bloom filter of every row that may be in the tables. It lets the first use of a
// key skip a search that would find nothing, and that costs more than all the rest of a prepare.
// It is rebuilt in the background after Open, and vouches for nothing until then.
//
// It grows by adding larger levels, since a small store would take a page fault for nearly every
// row that it put in a large filter.
type census struct {
	seed maphash.Seed

	mu       sync.Mutex
	levels   [][]uint64
	room     int // rows that the newest level can still take
	complete bool
}

func newCensus() *census {
	return &census{seed: maphash.MakeSeed(), levels: [][]uint64{make([]uint64, firstCensusWords)}, room: firstCensusWords * rowsPerWord}
}

// add reports whether the row is certainly new.
func (c *census) add(name string) bool { return c.mark(maphash.String(c.seed, name)) }

// mark is add for a hash. A row is three bits in one word, for one cache miss in each level.
func (c *census) mark(hash uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	bits := uint64(1)<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
	var word *uint64
	for _, level := range c.levels {
		if word = &level[uint32(hash)%uint32(len(level))]; *word&bits == bits {
			return false
		}
	}
	*word |= bits
	if c.room--; c.room == 0 && len(c.levels) < censusLevels {
		words := censusGrowth * len(c.levels[len(c.levels)-1])
		c.levels, c.room = append(c.levels, make([]uint64, words)), words*rowsPerWord
	}
	return c.complete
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
	finished = db.check(err) == nil && finished
	db.census.mu.Lock()
	defer db.census.mu.Unlock()
	db.census.complete = finished
}
