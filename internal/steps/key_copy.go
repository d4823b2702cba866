package steps

import (
	"crypto/sha256"

	"github.com/keelwright/keelwright/internal/shard"
)

// MayLackKey is the value in the reply that calls a key free, if the key's store has lately been restored. The client then
// asks the try's services for their copies, by [FindCopy].
const MayLackKey = "restored"

// CopyOfKey is what the other services of a transaction are told of its key.
func CopyOfKey(service, key string) []byte {
	sum := sha256.Sum256([]byte(shard.Service(service) + " " + key))
	return sum[:16]
}
