package api

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An ID names a transaction and certifies it. It is the name of an [Epoch] (12 bytes, big-endian),
// a hash of the transaction's services and payloads (20 bytes), and a checksum of its first
// service's name (4 bytes). Nobody can make two transactions with one ID.
type ID [36]byte

// An Epoch is a short run of transactions that the acceptors prune together. Only a [Store]
// needs to know of epochs. Those of one series are ordered by number.
type Epoch struct {
	Series uint64
	Number uint32
}

// Epoch returns the epoch in which the ID was minted.
func (id ID) Epoch() Epoch {
	return Epoch{binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint32(id[8:12])}
}

// HasResults reports whether each of the transaction's services keeps a result. Its client chose the last bit of the
// hash to say so, since a service that has dropped a result cannot tell that it ever had one.
func HasResults(id ID) bool { return id[31]&1 != 0 }

// String formats the ID as series-number-digest, in hexadecimal.
func (id ID) String() string {
	return fmt.Sprintf("%x-%x-%x", id[:8], id[8:12], id[12:])
}

// ParseID is the inverse of [ID.String]. Its error matches [ErrInvalid]. For one of the shorter ids of
// builds up to df0bf7a, it returns the ID that an upgraded store has in its place.
func ParseID(s string) (ID, error) {
	raw, err := hex.DecodeString(strings.ReplaceAll(s, "-", ""))
	if err == nil && len(raw) == protocol.ShortIDBytes && fmt.Sprintf("%x-%x-%x", raw[:8], raw[8:12], raw[12:]) == strings.ToLower(s) {
		return ID(append([]byte(protocol.ShortIDPrefix), raw...)), nil
	}
	if err != nil || len(raw) != len(ID{}) || ID(raw).String() != strings.ToLower(s) {
		return ID{}, fmt.Errorf("%w: %q is not a transaction id, which is 16, 8 and 48 hexadecimal digits joined by dashes", ErrInvalid, s)
	}
	return ID(raw), nil
}

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}
