package shard

import (
	"crypto/sha256"
	"encoding/base32"
)

// An event's id in the outbox is random letters, and then a tag that says whose the event is.
const EventRandomLength, EventTagLength = 26, 6

// EventTag returns a service's tag. Its shards have the same.
func EventTag(service string) string {
	sum := sha256.Sum256([]byte(Service(service)))
	return base32.StdEncoding.EncodeToString(sum[:])[:EventTagLength]
}

// SlotPrefix is followed by a slot's two bytes in the key of its record in a SQL store.
const SlotPrefix = "keelwright: the record of slot"
