package retention

import (
	"bytes"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A service that holds a part in an epoch whose list is gone was either away while that transaction aborted, or has
// gone back on its word that it held nothing there, as a restored store does. Only the first may discard the part.
// So a series remembers, for each service, the last of its dropped lists that named it. A service that has kept
// its word holds nothing in that epoch or before it.
//
// That is kept for good, so a service is known by its tag, and takes about six bytes.

// NamedIn returns what is to be remembered of the list of epoch n.
func NamedIn(n uint32, list protocol.List) []protocol.Named {
	named := make([]protocol.Named, len(list.Services))
	for i, name := range list.Services {
		named[i] = protocol.Named{Service: protocol.TagOf(name), Below: n + 1}
	}
	return named
}

// anybody is the tag that stands for every service. One that has it by chance loses nothing but a little time.
var anybody protocol.ServiceTag

// InDoubt returns what is to be remembered of lists, below an epoch, whose aborts were presumed. Their silence shows
// nothing, so they count as having named every service. That travels wherever the tombstone does, to members that never
// had those lists.
func InDoubt(below uint32) []protocol.Named {
	return []protocol.Named{{Service: anybody, Below: below}}
}

// MergeNamed returns the higher entry for each service, sorted by tag. The first slice must be sorted, and is left as it is.
func MergeNamed(named, more []protocol.Named) []protocol.Named {
	named = slices.Clone(named)
	for _, x := range more {
		if i, found := find(named, x.Service); found {
			named[i].Below = max(named[i].Below, x.Below)
		} else {
			named = slices.Insert(named, i, x)
		}
	}
	return named
}

// MayHaveCommitted reports whether the dropped list of epoch n may have named one of some services.
func MayHaveCommitted(named []protocol.Named, n uint32, services []string) bool {
	covers := func(tag protocol.ServiceTag) bool {
		i, found := find(named, tag)
		return found && n < named[i].Below
	}
	return covers(anybody) || slices.ContainsFunc(services, func(name string) bool { return covers(protocol.TagOf(name)) })
}

// NamedBelow returns the epoch from which on [MayHaveCommitted] is false of a service.
func NamedBelow(named []protocol.Named, service string) (below uint32) {
	for _, tag := range []protocol.ServiceTag{anybody, protocol.TagOf(service)} {
		if i, found := find(named, tag); found {
			below = max(below, named[i].Below)
		}
	}
	return below
}

func find(named []protocol.Named, tag protocol.ServiceTag) (int, bool) {
	return slices.BinarySearchFunc(named, tag, func(x protocol.Named, tag protocol.ServiceTag) int { return bytes.Compare(x.Service[:], tag[:]) })
}
