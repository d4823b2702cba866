package wal

import (
	"encoding/binary"
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A reader replays a log, and tells a torn tail from damage.
type reader struct {
	replay func(index uint64, record []byte) error

	next      uint64    // index of the record expected next
	segments  []segment // those read so far, each with its first index
	tail      []byte    // a copy of the last intact batch
	tailFirst uint64
}

func (r *reader) readLog(fs vfs.FS, dir string) error {
	data, err := readFile(fs, fs.PathJoin(dir, manifestName), nil)
	if err != nil {
		return err
	}
	m, err := decodeManifest(data)
	if err != nil {
		return err
	}
	r.next = 1
	if len(m.segments) > 0 {
		r.next = m.segments[0].first
	}
	for i, s := range m.segments {
		name := segmentName(s.number)
		data, err = readFile(fs, fs.PathJoin(dir, name), data)
		switch {
		case errors.Is(err, os.ErrNotExist):
			return damaged("%s is missing", name)
		case err != nil:
			return err
		case int64(len(data)) < s.size:
			return damaged("%s has shrunk from %d bytes to %d", name, s.size, len(data))
		case s.first != 0 && s.first != r.next:
			return damaged("%s starts at record %d, but record %d is due", name, s.first, r.next)
		}
		end := uint64(math.MaxUint64)
		if i+1 < len(m.segments) && m.segments[i+1].first != 0 {
			end = m.segments[i+1].first
		}
		if err := r.readSegment(s, data, end); err != nil {
			return err
		}
	}
	if r.next <= m.synced {
		return damaged("record %d is unreadable, but the log was synced through record %d", r.next, m.synced)
	}
	return nil
}

// readSegment replays a segment's records, up to but excluding the index end.
func (r *reader) readSegment(s segment, data []byte, end uint64) error {
	s.first = r.next
	r.segments = append(r.segments, s)

	var last []byte
	// What follows the end is stale, or was cut off by an earlier Open.
	for offset := int64(0); r.next < end && offset < int64(len(data)); {
		batch, ok := s.batch(data[offset:], r.next)
		if !ok {
			// If a later batch was so much as begun, the one that is due had been synced.
			if first, ok := s.header(data[offset:]); ok && first > r.next {
				return damaged("record %d is unreadable, but %s holds record %d at offset %d", r.next, segmentName(s.number), first, offset)
			}
			offset += s.block // the batch may yet be found in a second copy
			continue
		}
		last, r.tailFirst = batch, r.next
		if err := r.readRecords(batch[headerBytes:]); err != nil {
			return err
		}
		offset += s.padded(int64(len(batch)))
	}
	if last != nil {
		r.tail = append(r.tail[:0], last...)
	}
	return nil
}

func (r *reader) readRecords(records []byte) error {
	for len(records) > 0 {
		length, n := binary.Uvarint(records)
		if n <= 0 || length > uint64(len(records)-n) {
			return damaged("record %d overruns its batch", r.next)
		}
		end := n + int(length)
		if err := r.replay(r.next, records[n:end:end]); err != nil {
			return err
		}
		records = records[end:]
		r.next++
	}
	return nil
}
