package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/keelwright/keelwright/internal/storage/wal/direct"
)

const (
	headerBytes   = 32
	maxBlockBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// padded rounds n up to whole blocks.
func (s segment) padded(n int64) int64 { return (n + s.block - 1) / s.block * s.block }

// finishBatch fills in the header for which batch has left room.
func (s segment) finishBatch(batch []byte, first uint64) []byte {
	records := batch[headerBytes:]
	binary.LittleEndian.PutUint64(batch[0:], s.salt)
	binary.LittleEndian.PutUint64(batch[8:], first)
	binary.LittleEndian.PutUint64(batch[16:], uint64(len(records)))
	binary.LittleEndian.PutUint32(batch[24:], checksum(records))
	binary.LittleEndian.PutUint32(batch[28:], checksum(batch[:28]))
	return batch
}

// A blockBuffer lays out batches for writing. A small batch is nearly all padding, which stays zero from one to the next.
type blockBuffer struct {
	buffer       []byte // the last write
	used, stride int    // each copy's length in that, without and with its padding
}

// layOut returns so many padded copies of a finished batch. They are valid until the next call.
func (b *blockBuffer) layOut(s segment, batch []byte, copies int) []byte {
	stride := int(s.padded(int64(len(batch))))
	if size := copies * stride; size > cap(b.buffer) || cap(b.buffer) > keptBufferBytes {
		b.buffer = direct.NewBuffer(size + min(size, keptBufferBytes/4))[:0]
	}
	for at := 0; at < len(b.buffer); at += b.stride {
		clear(b.buffer[at : at+b.used])
	}
	b.buffer, b.used, b.stride = b.buffer[:copies*stride], len(batch), stride
	for at := 0; at < len(b.buffer); at += stride {
		copy(b.buffer[at:], batch)
	}
	return b.buffer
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
