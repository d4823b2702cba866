package embedded

import (
	"hash/maphash"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/spare"
)

const (
	cacheBytes   = 16 << 20 // of rows that could be read back from the tables
	rowOverhead  = 224      // bytes that a row costs besides its name and value
	evictionScan = 8        // rows looked at for each one added
)

// A row is one key of one service while it is in memory: its committed state and its lock.
type row struct {
	name   string   // its key in the tables
	start  [22]byte // of that, which spares a look at the rest if it is short
	kept   bool     // see kept.go
	loaded bool     // state is valid
	state

	holders         []*claim
	oneHolder       [1]*claim // room for the first
	waiters         []*waiter
	pressure        int           // see policy.go
	usualHold       time.Duration // likewise; 0 until it has been held exclusively
	falling, rising int64         // sums of the holders' negative and positive deltas
	guarded         int64         // no holder's floor is at risk while count plus falling is at least this

	changedIn uint64 // the checkpoint that carries its latest change
	slot      int    // in that checkpoint's rows
	pins      int    // goroutines that use it while they have let go of db.mu
	recent    bool
}

// A state is what is committed for a key. The value is replaced, never modified.
type state struct {
	count int64
	value []byte
}

// rows is both the lock table and a cache of the tables, with second-chance eviction. Eviction
// takes a few steps at each insertion, so that it never holds db.mu for long.
type rows struct {
	byName  index[*row]
	ring    []*row
	hand    int
	bytes   int
	budget  int
	written uint64 // the last checkpoint that reads of the tables can see
	scratch []byte
	fresh   spare.Block[row]
}

// find returns the key's row, which may not be loaded yet.
func (rs *rows) find(service, key string) *row {
	rs.scratch = appendRowName(rs.scratch[:0], service, key)
	hash := maphash.Bytes(hashSeed, rs.scratch)
	if r := rs.byName.find(hash, func(r *row) bool { return r.isNamed(rs.scratch) }); r != nil {
		(*r).recent = true
		return *r
	}
	r := rs.evict()
	if r == nil {
		r = &rs.fresh.Take(1)[0]
		r.holders = r.oneHolder[:0]
	}
	r.name = string(rs.scratch)
	r.kept = strings.HasPrefix(r.name, keptPrefix)
	copy(r.start[:], rs.scratch)
	rs.byName.add(hash, r)
	rs.ring = append(rs.ring, r)
	rs.bytes += r.size()
	return r
}

func (r *row) isNamed(name []byte) bool {
	if len(r.name) <= len(r.start) {
		return string(r.start[:len(r.name)]) == string(name)
	}
	return r.name == string(name)
}

// evict makes room if the cache is over its budget, and may return a blank row for reuse.
func (rs *rows) evict() (reusable *row) {
	for range evictionScan {
		if rs.bytes <= rs.budget {
			break
		}
		rs.hand = (rs.hand + 1) % len(rs.ring)
		r := rs.ring[rs.hand]
		if r.recent || r.pins > 0 || len(r.holders) > 0 || r.changedIn > rs.written {
			r.recent = false
			continue
		}
		last := len(rs.ring) - 1
		rs.ring[rs.hand], rs.ring[last] = rs.ring[last], nil
		rs.ring = rs.ring[:last]
		rs.bytes -= r.size()
		rs.byName.remove(maphash.String(hashSeed, r.name), r)
		*r = row{holders: r.holders}
		reusable = r
	}
	return reusable
}

func (rs *rows) set(r *row, s state) {
	rs.bytes += len(s.value) - len(r.value)
	r.state, r.loaded = s, true
}

func (r *row) size() int { return rowOverhead + len(r.name) + len(r.value) }

// load reads the row's committed state if need be, letting go of db.mu meanwhile. The tables
// are up to date for such a row, because only loaded rows change and a changed row stays in
// memory until they have it.
func (db *DB) load(r *row) error {
	if r.loaded {
		return nil
	}
	if db.rowFilter.add(r.name) {
		r.loaded = true
		return nil
	}
	r.pins++
	db.mu.Unlock()
	s, err := db.tables.row(r.name)
	db.mu.Lock()
	r.pins--
	if err == nil && !r.loaded { // if another loaded it first, it may have changed since
		db.rows.set(r, s)
	}
	return db.check(err)
}
