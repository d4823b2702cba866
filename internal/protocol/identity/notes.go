package identity

import (
	"fmt"
	"hash/fnv"
	"slices"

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

// A Word is what an operator gives to accept a loss: a generation, and nine digits that a refusal has drawn. The refusal notes it in
// the store, and it counts only where that note is found. So it cannot be given in advance, nor work for another copy or service.
type Word uint64

// MaxDrawn is the largest that those digits can be.
const MaxDrawn = 999_999_999

// NewWord joins the two.
func NewWord(generation uint64, drawn uint32) Word {
	return Word(generation*(MaxDrawn+1) + uint64(drawn))
}

// Generation is that in which the store is to be served.
func (w Word) Generation() uint64 { return uint64(w) / (MaxDrawn + 1) }

// Mark is the refusal's note.
func (w Word) Mark(cluster string, services []string) protocol.Epoch {
	return NamedMark(fmt.Sprintf("the word %d for %q in %s", w, slices.Sorted(slices.Values(services)), cluster), 1)
}

// DrawnMark keeps the digits, so that a process which is started again and again names one word.
func DrawnMark(cluster string, services []string, generation uint64, drawn uint32) protocol.Epoch {
	return NamedMark(fmt.Sprint("the digits of ", uint64(NewWord(generation, 0).Mark(cluster, services).Series)), drawn)
}

// Rank orders the losses that have been accepted for a store. Generations begin afresh in each cluster that it joins,
// so it counts those too. A move begins generation 0, since it accepts whatever the store has lost.
func (t Tenure) Rank(generation uint64) uint64 {
	const perCluster = 1 << 12
	return uint64(t.Marks()[0].Number-1)*perCluster + generation
}

// ShardsMark is [Word.Mark] for a process that serves its store as a shard.
func (w Word) ShardsMark(cluster string, services []string) protocol.Epoch {
	return w.Mark("a shard in "+cluster, services)
}
