package pki

import (
	"crypto/sha256"
	"encoding/hex"
)

// A key is revoked either because it has been replaced, or because it may have been stolen. Only in the second case
// is what it said of a service's stores withdrawn. The list tells them apart by a second entry, which goes on it as a
// key does. So lists merge as before, and one that says nothing withdraws nothing.

// TheftOf returns the entry that says that a key may have been stolen.
func TheftOf(key KeyID) KeyID {
	sum := sha256.Sum256([]byte("keelwright theft\x00" + key))
	return KeyID(hex.EncodeToString(sum[:16]))
}

// Stolen reports whether a key has been revoked as one that may have been stolen. To end its term says that too.
func (t *Trust) Stolen(key, term KeyID) bool {
	return t.Revokes(term) || t.Revokes(key) && t.Revokes(TheftOf(key))
}
