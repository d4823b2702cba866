package sim

import (
	"maps"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/storage/archive"
)

// A memArchive implements server.Archive. Like the real one it has no log, so even a kill loses
// the writes since some point after the last Flush.
type memArchive struct {
	lists     map[protocol.Epoch][]byte
	unflushed []replaced
}

type replaced struct {
	epoch protocol.Epoch
	blob  []byte // nil if there was none
}

func newMemArchive() *memArchive { return &memArchive{lists: map[protocol.Epoch][]byte{}} }

// has reports whether an epoch's list or its spilled state is there, under the server's keys.
func (a *memArchive) has(e protocol.Epoch) bool {
	list, spilled := protocol.Epoch{Series: e.Series, Number: 2 * e.Number}, protocol.Epoch{Series: e.Series, Number: 2*e.Number + 1}
	return a.lists[list] != nil || a.lists[spilled] != nil
}

func (a *memArchive) set(e protocol.Epoch, blob []byte) {
	if a.lists[e] = blob; blob == nil {
		delete(a.lists, e)
	}
}

func (a *memArchive) Put(series uint64, number uint32, blob []byte) error {
	e := protocol.Epoch{Series: protocol.SeriesID(series), Number: number}
	a.unflushed = append(a.unflushed, replaced{e, a.lists[e]})
	a.set(e, blob)
	return nil
}

func (a *memArchive) Get(series uint64, number uint32) ([]byte, error) {
	if blob, ok := a.lists[protocol.Epoch{Series: protocol.SeriesID(series), Number: number}]; ok {
		return blob, nil
	}
	return nil, archive.ErrNotFound
}

func (a *memArchive) Drop(series uint64, from, to uint32) error {
	for n := from; n < to; n++ {
		if _, err := a.Get(series, n); err == nil {
			must(a.Put(series, n, nil))
		}
	}
	return nil
}

func (a *memArchive) Flush() error {
	a.unflushed = nil
	return nil
}

func (a *memArchive) crash(d dice) {
	kept := pick(d, 0, d.rand.IntN(len(a.unflushed)+1))
	for i := len(a.unflushed) - 1; i >= kept; i-- {
		a.set(a.unflushed[i].epoch, a.unflushed[i].blob)
	}
	a.unflushed = nil
}

func (a *memArchive) clone() *memArchive { return &memArchive{lists: maps.Clone(a.lists)} }
