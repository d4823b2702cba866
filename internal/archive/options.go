package archive

import "github.com/cockroachdb/pebble/v2"

// tableBytes is small because compactions rewrite the tables at both ends of each series.
const tableBytes = 2 << 20

func (a *Archive) options() *pebble.Options {
	o := &pebble.Options{
		MemTableSize: 8 << 20,
		CacheSize:    24 << 20, // Memtables are charged to the cache.
		MaxOpenFiles: 256,

		// Open reads the whole manifest.
		MaxManifestFileSize: 1 << 20,
		// Files trickle out, so that a sync of the log never queues behind megabytes.
		BytesPerSync: 128 << 10,

		// A series grows at one end and shrinks at the other, so its middle never
		// needs merging, and flushes can go straight to the last level.
		LBaseMaxBytes:         1 << 40,
		L0CompactionThreshold: 4,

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
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = tableBytes
	}
	return o
}
