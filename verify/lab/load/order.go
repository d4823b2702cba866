// Package load draws the lab's bookings and the times at which they arrive. It has no clock.
package load

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
)

// An Order is what a booking asks of one service: take one unit of a key.
type Order struct {
	Key       uint32
	Exclusive bool // lock the key, rather than take the unit in escrow
	Decline   bool // vote no
}

// A payload is key:u32 flags:u8 and then filler, so none is shorter than orderBytes.
const (
	orderBytes    = 5
	flagExclusive = 1 << 0
	flagDecline   = 1 << 1
)

func (o Order) put(payload []byte) {
	binary.BigEndian.PutUint32(payload, o.Key)
	payload[4] = 0
	if o.Exclusive {
		payload[4] |= flagExclusive
	}
	if o.Decline {
		payload[4] |= flagDecline
	}
}

// ParseOrder reads the order in a payload.
func ParseOrder(payload []byte) (Order, error) {
	if len(payload) < orderBytes {
		return Order{}, errors.New("the payload is too short to hold an order")
	}
	return Order{binary.BigEndian.Uint32(payload), payload[4]&flagExclusive != 0, payload[4]&flagDecline != 0}, nil
}

// filler returns n random bytes, which nothing on the way can compress and which keep two
// bookings of the same keys apart.
func filler(rng *rand.Rand, n int) []byte {
	b := make([]byte, 0, n+7)
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, rng.Uint64())
	}
	return b[:n]
}
