package steps

import (
	"bytes"
	"crypto/sha256"

	"github.com/keelwright/keelwright/internal/shard"
)

// A Doubt is the value in the reply that calls a key free, if a restore may lately have lost it. The client then asks the
// restored stores for its [Fate], and the try's services for copies, by [FindCopy].
type Doubt struct {
	Restored []uint8 // the numbers of those shards, and 0 for a whole service
	Emptied  bool    // a restore has lost a move of the key's slot, so only a former owner may have the key
}

// An encoded doubt begins with one of these.
const restoredPrefix, emptiedPrefix = "restored", "emptied"

// Encode returns nil if there is no doubt.
func (d *Doubt) Encode() []byte {
	if d == nil {
		return nil
	} else if d.Emptied {
		return append([]byte(emptiedPrefix), d.Restored...)
	}
	return append([]byte(restoredPrefix), d.Restored...)
}

// DecodeDoubt is the inverse of [Doubt.Encode].
func DecodeDoubt(value []byte) *Doubt {
	for _, prefix := range []string{restoredPrefix, emptiedPrefix} {
		if numbers, is := bytes.CutPrefix(value, []byte(prefix)); is {
			return &Doubt{Restored: bytes.Clone(numbers), Emptied: prefix == emptiedPrefix}
		}
	}
	return nil
}

// Stores names the restored stores of the key's service.
func (d *Doubt) Stores(service string) (names []string) {
	if d == nil {
		return nil
	}
	for _, n := range d.Restored {
		names = append(names, shard.Name(shard.Service(service), int(n)))
	}
	return names
}

// CopyOfKey is what the other services of a transaction are told of its key.
func CopyOfKey(service, key string) []byte {
	sum := sha256.Sum256([]byte(shard.Service(service) + " " + key))
	return sum[:16]
}

// UnstatedRequest is the [Record.Request] of a key that a repair has stated without a fingerprint. It is no request's digest.
var UnstatedRequest = []byte{0}
