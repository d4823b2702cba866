package wal

// A batch takes at least a block, so a log of small batches is nearly all padding, and all of that has to be
// prewritten. With [Options.Pack], a run of small batches is written beyond a gap. The batch that ends the run goes
// into the gap, with the run's records in front of its own. Once that is synced the run's blocks are free again:
//
//	| ... |   gap   | 1 | 2 | 3 |
//	| ... | 1234 |  | 1 | 2 | 3 |
//	| ... | 1234 |   gap   | 5 | 6 |
//
// No write touches the blocks from which a reader would take a synced record, and the reader needs no rule
// for this. If the packed batch is torn, it passes over that and finds the run. If not, what is left of
// the run begins with records that it has read already, and so it passes over that.

const (
	gapBlocks     = 4  // the most that a packed batch can take, for each copy
	maxRunBatches = 16 // which bounds how far a run reaches
)

// A run is the small batches that have been written since the gap. It is guarded by syncMu.
type run struct {
	batches int // 0 if there is no run
	gap     int64
	first   uint64
	packed  []byte // room for a header, then their records
}

// A write is a batch, which has yet to get its header, and its place.
type write struct {
	segment segment
	offset  int64
	first   uint64
	batch   []byte
}

// plan decides what to write for a batch, and where. The caller holds syncMu.
func (l *Log) plan(first uint64, batch []byte) (w write, err error) {
	r, records := &l.run, batch[headerBytes:]
	if r.batches > 0 {
		l.mu.Lock()
		seg := l.current()
		l.mu.Unlock()
		together := int64(len(r.packed) + len(records))
		if together <= seg.block*3/4 && r.batches < maxRunBatches && l.offset+l.room(seg, seg.block) <= seg.size {
			r.batches, r.packed = r.batches+1, append(r.packed, records...)
			return write{seg, l.offset, first, batch}, nil
		}
		if r.batches = 0; together <= gapBlocks*seg.block {
			r.packed = append(r.packed, records...)
			return write{seg, r.gap, r.first, r.packed}, nil
		}
		// This batch is too large for the gap, so the run stays where it is.
	}

	seg, offset, err := l.place(first, int64(len(batch)))
	if err == nil && l.opts.Pack && int64(len(batch)) <= seg.block/2 && offset+l.room(seg, (gapBlocks+1)*seg.block) <= seg.size {
		*r = run{batches: 1, gap: offset, first: first, packed: append(r.packed[:0], batch...)}
		offset += l.room(seg, gapBlocks*seg.block)
	}
	return write{seg, offset, first, batch}, err
}

// room returns how much of a segment a batch takes, with its padding and its copy.
func (l *Log) room(seg segment, batchBytes int64) int64 {
	if l.opts.Twice {
		return 2 * seg.padded(batchBytes)
	}
	return seg.padded(batchBytes)
}
