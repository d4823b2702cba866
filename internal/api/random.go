package api

import (
	crand "crypto/rand"
	"encoding/binary"
)

// RandomTag returns a number that nobody can guess, and that is not 0.
func RandomTag() uint64 {
	var b [8]byte
	crand.Read(b[:])
	return binary.BigEndian.Uint64(b[:]) | 1
}
