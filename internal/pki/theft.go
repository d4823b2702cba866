package pki

import (
	"crypto/sha256"
	"encoding/hex"
)

// To revoke a key does not withdraw what it said of a service's stores, since its rightful holder may have said it.
// That takes the operator's word that a thief has used it. The list has this as a second entry, which goes on it as a
// key does. So lists merge as before, and one that says nothing withdraws nothing.

// TheftOf returns the entry that says that a thief has used a key, or some key of a term.
func TheftOf(key KeyID) KeyID {
	sum := sha256.Sum256([]byte("keelwright theft\x00" + key))
	return KeyID(hex.EncodeToString(sum[:16]))
}

// Stolen reports whether a key or its term has been revoked, with the word that a thief has used it.
func (t *Trust) Stolen(key, term KeyID) bool {
	return t.Revokes(key) && t.Revokes(TheftOf(key)) || t.Revokes(term) && t.Revokes(TheftOf(term))
}
