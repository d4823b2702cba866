package identity

import (
	"fmt"
	"hash/fnv"

	"github.com/keelwright/keelwright/internal/protocol"
)

// NamedMark is a floor by which a process leaves a note in a store. That asks nothing new of any store.
func NamedMark(name string, n uint32) protocol.Epoch {
	h := fnv.New64a()
	h.Write([]byte(name))
	return protocol.Epoch{Series: protocol.MarkSeries(h.Sum64()), Number: n}
}

// LossMark says that a store lacked a committed part of this service and epoch, when another service's floor passed it.
func LossMark(part protocol.Part) protocol.Epoch {
	return NamedMark(fmt.Sprintf("a loss of %s in %x/%d", part.Service, uint64(part.ID.Epoch.Series), part.ID.Epoch.Number), 1)
}
