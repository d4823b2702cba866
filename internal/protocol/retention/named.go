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
	return slices.ContainsFunc(services, func(name string) bool {
		i, found := find(named, protocol.TagOf(name))
		return found && n < named[i].Below
	})
}

func find(named []protocol.Named, tag protocol.ServiceTag) (int, bool) {
	return slices.BinarySearchFunc(named, tag, func(x protocol.Named, tag protocol.ServiceTag) int { return bytes.Compare(x.Service[:], tag[:]) })
}
