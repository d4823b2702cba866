package steps

import (
	"bytes"
	"crypto/sha256"

	"github.com/keelwright/keelwright/internal/shard"
)

// A Doubt is the value in the reply that calls a key free, if a restore may lately have lost it. It has the numbers of the
// restored shards, and 0 for a whole service. The client then asks those and the try's services for copies, by [FindCopy].
type Doubt []uint8

const doubtPrefix = "restored"

// Encode returns nil if there is no doubt.
func (d Doubt) Encode() []byte {
	if len(d) == 0 {
		return nil
	}
	return append([]byte(doubtPrefix), d...)
}

// DecodeDoubt is the inverse of [Doubt.Encode].
func DecodeDoubt(value []byte) Doubt {
	if d, is := bytes.CutPrefix(value, []byte(doubtPrefix)); is {
		return append(Doubt{}, d...)
	}
	return nil
}

// Stores names the restored stores of the key's service.
func (d Doubt) Stores(service string) (names []string) {
	for _, n := range d {
		names = append(names, shard.Name(shard.Service(service), int(n)))
	}
	return names
}

// CopyOfKey is what the other services of a transaction are told of its key.
func CopyOfKey(service, key string) []byte {
	sum := sha256.Sum256([]byte(shard.Service(service) + " " + key))
	return sum[:16]
}
