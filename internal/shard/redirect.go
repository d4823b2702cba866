package shard

import (
	"errors"
	"fmt"
)

// A Redirect is a shard's answer to work for a slot that is not open there. It names the latest owner that the shard
// knows of, which is itself while the slot is moving.
type Redirect struct {
	Slot       Slot
	Owner      uint16
	Generation uint64
}

// A redirect travels as the reason in a vote or a reply, so acceptors of any release pass it on.
const redirectFormat = "slot %d is moving or has moved: shard %d had it in generation %d"

func (r *Redirect) Error() string { return fmt.Sprintf(redirectFormat, r.Slot, r.Owner, r.Generation) }

// ParseRedirect is the inverse of [Redirect.Error].
func ParseRedirect(text string) (r Redirect, ok bool) {
	_, err := fmt.Sscanf(text, redirectFormat, &r.Slot, &r.Owner, &r.Generation)
	return r, err == nil && r.Slot.Valid() && r.Owner < MaxShards
}

// ErrNoKey is a shard's answer to work that names no slot.
var ErrNoKey = errors.New("the service has shards, and the caller gave no key to choose one by, so nothing was applied: give it By")
