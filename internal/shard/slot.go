package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Slot is a share of a service's keys. Slots are numbered from 1 to [Slots].
type Slot uint16

const (
	// Slots is how many there are. It is part of every shard's data, so it cannot change.
	Slots = 1 << slotBits
	// MaxShards bounds one service's shards.
	MaxShards = protocol.MaxShards

	slotBits = 10
)

// These stand in a request where a slot would.
const (
	None    Slot = 0      // the caller gave no key
	Control Slot = 0xffff // a step is an [Order], and a question asks for the [Table]
	Earlier Slot = 0xfffe // a question asks for the record of an idempotency key at a former owner of its slot
	List    Slot = 0xfffd // a question asks which shards took part in a transaction
)

// Of returns a key's slot.
func Of(key string) Slot { return OfHash(sha256.Sum256([]byte(key))) }

// OfHash returns the slot that a hash's first bits name.
func OfHash(hash [sha256.Size]byte) Slot {
	return Slot(binary.BigEndian.Uint16(hash[:])>>(16-slotBits)) + 1
}

// Valid reports whether s is a slot, and not one of the stand-ins.
func (s Slot) Valid() bool { return s >= 1 && s <= Slots }

// A Range is the slots from First to Last, both included.
type Range struct{ First, Last Slot }

// Len returns the number of slots.
func (r Range) Len() int { return int(r.Last) - int(r.First) + 1 }

// Has reports whether a slot is in the range.
func (r Range) Has(s Slot) bool { return r.First <= s && s <= r.Last }

func (r Range) String() string { return fmt.Sprintf("slots %d to %d", r.First, r.Last) }

// Name is [protocol.ShardName].
func Name(service string, shard int) string { return protocol.ShardName(service, shard) }

// Split is its inverse.
func Split(name string) (service string, shard int) { return protocol.SplitShard(name) }

// Service is [protocol.WholeService].
func Service(name string) string { return protocol.WholeService(name) }

// Among returns the name in a credential that is a service's, or one of its shards'.
func Among(names []string, service string) (name string, ok bool) {
	for _, name := range names {
		if name == service || strings.HasPrefix(name, service) && Service(name) == service {
			return name, true
		}
	}
	return "", false
}

// Address joins a service and a slot in one text, for a ticket.
func Address(service string, slot Slot) string {
	if slot == None {
		return service
	}
	return service + "#" + strconv.Itoa(int(slot))
}

// SplitAddress is the inverse of [Address].
func SplitAddress(address string) (service string, slot Slot) {
	if service, digits, has := strings.Cut(address, "#"); has {
		if n, err := strconv.ParseUint(digits, 10, 16); err == nil && Slot(n).Valid() {
			return service, Slot(n)
		}
	}
	return address, None
}
