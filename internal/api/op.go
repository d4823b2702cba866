package api

import "github.com/keelwright/keelwright/internal/protocol"

// The limits of one transaction.
const (
	MaxServices     = protocol.MaxServices
	MaxPayloadBytes = protocol.MaxPayloadBytes
)

// An Op is one service's share of a transaction. The payload means whatever the client and
// that service agree. It passes through one acceptor's memory and is never stored there.
type Op struct {
	Service string
	Payload []byte
	By      string // chooses the shard, if the service has any; see [By]
}
