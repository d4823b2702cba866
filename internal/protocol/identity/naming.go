package identity

import (
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A Naming is a store's note of how widely one of its names is saved, in one generation. It only ever rises.
type Naming uint32

// The states, in order.
const (
	Unnoted Naming = iota
	Unnamed        // a majority may have saved the name, so the store may finish and veto parts
	Named          // a wide quorum has, so it may also begin them
)

// Mark is that note as a store keeps it.
func (n Naming) Mark(cluster, service string, store protocol.StoreID, generation uint64) protocol.Epoch {
	name := fmt.Sprintf("the name %q of %x in generation %d of %s", service, store, generation, cluster)
	return NamedMark(name, uint32(n))
}

// FirstNaming is what a process raises its store's notes to, before it posts that it is serving. served says whether
// another had posted that in this generation, before the notes were read.
//
// So only a release that kept no notes can have served a store which has none. That store has begun work already, and
// to stop it now would protect nothing.
func FirstNaming(notes []Naming, served bool) Naming {
	if served && slices.Max(notes) == Unnoted {
		return Named
	}
	return Unnamed
}

// VouchesForNames reports whether an acceptor counts towards the wide quorum that saves a name. An even group's allows
// for one old disk, and not also for a new one, which may have saved another store's name with members that are away.
func VouchesForNames(size int, newDisk bool) bool { return !newDisk || !quorum.Even(size) }

// HasServedIn reports whether another process has posted that it serves in a generation. A mark that has been
// superseded does not show that, since its writer may only have asked. Whoever superseded it does.
func (v View) HasServedIn(generation uint64) bool {
	serves := func(w *Peer) bool { return w.State == protocol.Serving && w.Generation >= generation }
	return slices.ContainsFunc(v.Others, serves)
}
