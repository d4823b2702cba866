package identity

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Handed is the members that have handed a partial disk all that they have of the stores' record, since it started.
type Handed struct {
	By      protocol.Members
	ByWhole protocol.Members // those that had the record themselves
}

// Add notes one.
func (h *Handed) Add(from protocol.Member, whole bool) {
	if h.By.Add(from); whole {
		h.ByWhole.Add(from)
	}
}

// Suffices reports whether the disk now has the record. Whatever a majority has saved is known to one of any other
// majority. Once every other member has spoken there is nobody left to wait for, which is how a group starts on empty disks.
func (h Handed) Suffices(size int) bool {
	return h.ByWhole.Count() >= quorum.Majority(size) || h.By.Count() >= size-1
}
