package sqlstore

import (
	"encoding/binary"
	"errors"

	"github.com/keelwright/keelwright"
)

// A store's identity is a row of keelwright_floor, so it goes wherever the floors are copied. The row has the
// key IdentitySeries. Its value has the form of a floor at epoch 0, below which nothing lies.

// IdentitySeries is the key of that row.
var IdentitySeries = []byte("identity")

// IdentityRow returns the row's value.
func IdentityRow(identity uint64) []byte {
	_, below := Range(keelwright.Epoch{Series: identity})
	return below
}

// ParseIdentity is the inverse of [IdentityRow].
func ParseIdentity(below []byte) (uint64, error) {
	if len(below) != 12 {
		return 0, errors.New("the store's identity in keelwright_floor is malformed")
	}
	return binary.BigEndian.Uint64(below), nil
}
