package embedded

import (
	"hash/maphash"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	firstRowFilterWords = 1 << 12 // 32 KiB
	rowFilterGrowth     = 12
	rowFilterLevels     = 3 // the last has 4.5 MiB
	rowsPerWord         = 3 // in a level that is full; about one new row in 200 then looks old

	rowFilterRows = 1 << 24 // with two bits a row it would tell nothing
)

// A rowFilter is a Bloom filter of every row that may be in the tables. It lets the first use of a
// key skip a search that would find nothing, and that costs more than all the rest of a prepare.
// It is rebuilt in the background after Open, and reports no row as new until then.
//
// It grows by adding larger levels, since a small store would take a page fault for nearly every
// row that it put in a large filter.
type rowFilter struct {
	mu       sync.Mutex
	levels   [][]uint64
	room     int // rows that the newest level can still take
	complete bool
}

func newRowFilter() *rowFilter {
	return &rowFilter{levels: [][]uint64{make([]uint64, firstRowFilterWords)}, room: firstRowFilterWords * rowsPerWord}
}

// add reports whether the row is certainly new.
func (c *rowFilter) add(name string) bool { return c.mark(maphash.String(hashSeed, name)) }

// mark is add for a hash. A row is three bits in one word, for one cache miss in each level.
func (c *rowFilter) mark(hash uint64) bool {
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
	if c.room--; c.room == 0 && len(c.levels) < rowFilterLevels {
		words := rowFilterGrowth * len(c.levels[len(c.levels)-1])
		c.levels, c.room = append(c.levels, make([]uint64, words)), words*rowsPerWord
	}
	return c.complete
}

func (db *DB) buildRowFilter() {
	finished := false
	err := db.tables.iterate([]byte{keyRow}, func(it *pebble.Iterator) error {
		it.First()
		for rows := 0; it.Valid() && rows < rowFilterRows && db.err() == nil; rows++ {
			db.rowFilter.mark(maphash.Bytes(hashSeed, it.Key()))
			it.Next()
		}
		finished = !it.Valid()
		return nil
	})
	finished = db.check(err) == nil && finished
	db.rowFilter.mu.Lock()
	defer db.rowFilter.mu.Unlock()
	db.rowFilter.complete = finished
}
