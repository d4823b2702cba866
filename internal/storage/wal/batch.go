package wal

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	headerBytes   = 32
	maxBlockBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// padded rounds n up to whole blocks.
func (s segment) padded(n int64) int64 { return (n + s.block - 1) / s.block * s.block }

// finishBatch fills in the header for which batch has left room, and pads the batch.
func (s segment) finishBatch(batch []byte, first uint64) []byte {
	records := batch[headerBytes:]
	binary.LittleEndian.PutUint64(batch[0:], s.salt)
	binary.LittleEndian.PutUint64(batch[8:], first)
	binary.LittleEndian.PutUint64(batch[16:], uint64(len(records)))
	binary.LittleEndian.PutUint32(batch[24:], checksum(records))
	binary.LittleEndian.PutUint32(batch[28:], checksum(batch[:28]))
	n := int64(len(batch))
	return append(batch, make([]byte, s.padded(n)-n)...)
}

// header reports whether data starts with an intact header of one of this
// segment's batches, and the index of that batch's first record.
func (s segment) header(data []byte) (first uint64, ok bool) {
	if len(data) < headerBytes ||
		binary.LittleEndian.Uint64(data) != s.salt ||
		binary.LittleEndian.Uint32(data[28:]) != checksum(data[:28]) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(data[8:]), true
}

// batch returns the batch at the start of data, without its padding, if it is
// intact and begins with the record of the given index.
func (s segment) batch(data []byte, index uint64) (batch []byte, ok bool) {
	if first, ok := s.header(data); !ok || first != index {
		return nil, false
	}
	length := binary.LittleEndian.Uint64(data[16:])
	if length > uint64(len(data)-headerBytes) {
		return nil, false
	}
	batch = data[:headerBytes+length]
	return batch, binary.LittleEndian.Uint32(data[24:]) == checksum(batch[headerBytes:])
}
