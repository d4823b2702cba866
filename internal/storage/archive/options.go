package archive

import "github.com/cockroachdb/pebble/v2"

// tableBytes is small because compactions rewrite the tables at both ends of each series.
const tableBytes = 2 << 20

// firstTableBytes is the size of tables in the first level, and doubles in each level below. A table
// that has a live list keeps its dropped ones, so a small archive, with few levels, needs small tables.
const firstTableBytes = 256 << 10

func (a *Archive) options() *pebble.Options {
	o := &pebble.Options{
		MemTableSize: 8 << 20,
		// Memtables are charged to the cache, so this leaves none for lists. Most are read once,
		// and with cgo, caching them left some 35 MB stranded in malloc's arenas.
		CacheSize:    8 << 20,
		MaxOpenFiles: 256,

		// Open reads the whole manifest.
		MaxManifestFileSize: 1 << 20,
		// Files trickle out, so that a sync of the log never queues behind megabytes.
		BytesPerSync: 128 << 10,

		// A flush touches every series, so merging it rewrites nearly all of the level that
		// it lands in. That level must be small. From there lists go down a series at a time.
		LBaseMaxBytes: 4 << 20,
		// Each flush is merged at once. Pebble does not weigh what a drop would free while that
		// waits in the top level, so an archive with no later flush would keep the lists.
		L0CompactionThreshold: 2,

		EventListener: &pebble.EventListener{
			FlushEnd: func(info pebble.FlushInfo) {
				// InputBytes also counts keys and overheads.
				if left := a.backlog.Add(-int64(info.InputBytes)); left < 0 {
					a.backlog.CompareAndSwap(left, 0)
				}
			},
		},
	}
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	o.TargetFileSizes[0] = tableBytes // of flushes
	for i := range o.TargetFileSizes[1:] {
		o.TargetFileSizes[1+i] = min(int64(firstTableBytes)<<i, tableBytes)
	}
	return o
}
