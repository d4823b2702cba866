// Package redolog undoes one fault of MariaDB's own, so that tests which kill a server judge Keelwright and not that fault.
//
// MariaDB ends its redo log with a zero byte. It writes the log's last block from a buffer that other threads are still filling, and
// they may overwrite that byte. If they stop just where a record from the buffer's earlier use begins, recovery replays the old
// records as new ones, and damages committed data. journal/bugs/sql-1001-mariadb-replays-stale-redo.md has the rest.
//
// No commit was confirmed on the strength of those records, so to cut them off spares a test nothing that a crash may rightly lose.
package redolog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// The file's header has its format at 0, the sequence number of its first record's byte at 8, and that of a checkpoint at 4096 and 8192.
// The rest is a ring of mini-transactions. Each is some records, a byte that alternates with each lap, and a checksum of the records.
const (
	fileName   = "ib_logfile0"
	format     = "Phys"
	headerSize = 12288

	// The server writes in blocks, whose size depends on the disk.
	leastBlock, greatestBlock = 512, 4096
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Mend puts back the end marker of a stopped server's log, if stale records have taken its place. It reports whether they had.
func Mend(dataDir string) (mended bool, _ error) {
	offset, stale, err := FindStale(dataDir)
	if !stale {
		return false, err
	}
	file, err := os.OpenFile(filepath.Join(dataDir, fileName), os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return false, err
	}
	_, err = file.WriteAt([]byte{0}, offset)
	return true, errors.Join(err, file.Close())
}

// FindStale returns where the stale records begin, in the log of a stopped or paused server. It finds none in a log of another format.
func FindStale(dataDir string) (offset int64, stale bool, _ error) {
	file, err := os.ReadFile(filepath.Join(dataDir, fileName))
	if err != nil || len(file) <= headerSize || !bytes.HasPrefix(file, []byte(format)) {
		return 0, false, err
	}
	number := func(at int) int { return int(binary.BigEndian.Uint64(file[at:])) }
	r := ring(file[headerSize:])
	bounds := r.follow(max(number(4096), number(8192)) - number(8))
	end := bounds[len(bounds)-1]
	blockEnd := (end + leastBlock - 1) / leastBlock * leastBlock
	for i, start := range bounds[:len(bounds)-1] {
		// One mini-transaction may rightly equal an earlier one. But then it is followed by the marker, and not by what followed that one.
		if start/greatestBlock == (end-1)/greatestBlock && bounds[i+1] < blockEnd && r.repeatsEarlierBlock(start, blockEnd) {
			return int64(headerSize + start%len(r)), true, nil
		}
	}
	return 0, false, nil
}

// A ring is the log without its header. A position in it counts the bytes of all laps.
type ring []byte

// follow reads the log as recovery does. It returns the position of each mini-transaction from a checkpoint on, and lastly that of the end.
func (r ring) follow(checkpoint int) (bounds []int) {
	rest := slices.Concat(r[checkpoint%len(r):], r[:checkpoint%len(r)])
	for at := checkpoint; ; {
		bounds = append(bounds, at)
		n := recordsLength(rest)
		if n == 0 || n+5 > len(rest) || int(rest[n]) == (at+n)/len(r)%2 || crc32.Checksum(rest[:n], castagnoli) != binary.BigEndian.Uint32(rest[n+1:]) {
			return bounds
		}
		rest, at = rest[n+5:], at+n+5
	}
}

// repeatsEarlierBlock reports whether the tail of a block is also that of an earlier one.
func (r ring) repeatsEarlierBlock(start, end int) bool {
	tail := r[start%len(r):][:end-start]
	for earlier := start - leastBlock; earlier >= max(0, end-len(r)); earlier -= leastBlock {
		if bytes.HasPrefix(r[earlier%len(r):], tail) {
			return true
		}
	}
	return false
}

// recordsLength is that of the records at the start of b. Each has its length in its first byte, or else in up to three more.
func recordsLength(b []byte) (n int) {
	for n+4 <= len(b) && b[n] > 1 {
		length, more := int(b[n]&15), int(binary.BigEndian.Uint32(b[n:])&0xffffff)
		switch {
		case length > 0:
		case more < 0x800000:
			length = 15 + more>>16
		case more < 0xc00000:
			length = 15 + 0x80 + more>>8&0x3fff
		default:
			length = 15 + 0x4080 + more&0x1fffff
		}
		n += 1 + length
	}
	return n
}
