// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Beyond maxToldAborts a member saves only that it has told some aborts of an epoch, and in which incarnation. It keeps
// the ids in a Bloom filter, in memory. A commit takes every member's agreement, so while that incarnation runs the
// others can leave the question to it. Once it has ended, any abort of the epoch may have been told.

// filterBits takes 16 MiB. After an hour of all the lookups that a client's share allows, it errs twice in a million.
const filterBits = 1 << 27

// A toldFilter may have an id that was never added, and never lacks one that was. A nil one is empty.
type toldFilter struct {
	key  [2]uint64 // so that nobody can aim at an id
	bits [filterBits / 64]uint64
}

func newToldFilter(r *rand.Rand) *toldFilter {
	f := new(toldFilter)
	f.key = [2]uint64{r.Uint64(), r.Uint64()}
	return f
}

func (f *toldFilter) places(id protocol.ID) (places [sha256.Size / 4]uint32) {
	var text []byte
	for _, n := range []uint64{f.key[0], f.key[1], uint64(id.Epoch.Series), uint64(id.Epoch.Number)} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	sum := sha256.Sum256(append(text, id.Digest[:]...))
	for i := range places {
		places[i] = binary.BigEndian.Uint32(sum[4*i:]) % filterBits
	}
	return places
}

func (f *toldFilter) add(id protocol.ID) {
	for _, p := range f.places(id) {
		f.bits[p/64] |= 1 << (p % 64)
	}
}

func (f *toldFilter) mayHave(id protocol.ID) bool {
	if f == nil {
		return false
	}
	places := f.places(id)
	return !slices.ContainsFunc(places[:], func(p uint32) bool { return f.bits[p/64]&(1<<(p%64)) == 0 })
}

// overflowOf is what a member saves of an epoch, in the incarnation that we last heard from.
func (fd *findings) overflowOf(e protocol.Epoch, m protocol.Member) protocol.Finding {
	incarnation := strconv.FormatUint(uint64(fd.peers.members[m].Incarnation), 16)
	return protocol.Finding{ID: protocol.ID{Epoch: e}, Kind: protocol.AnyAbortTold, By: fd.cfg.Group.Acceptor(m), Key: incarnation}
}

func (fd *findings) saveOverflow(id protocol.ID) {
	if fd.overflow == nil {
		fd.overflow = newToldFilter(fd.cfg.Rand)
	}
	fd.overflow.add(id)
	fd.save(fd.overflowOf(id.Epoch, fd.cfg.Self))
}

// mayHaveOverflowed reports whether an abort may have been told beyond the bound, by us or by somebody who can no longer say.
func (fd *findings) mayHaveOverflowed(id protocol.ID) bool {
	return slices.ContainsFunc(fd.byID[protocol.ID{Epoch: id.Epoch}], func(f protocol.Finding) bool {
		m := f.By.Member()
		return f.Kind == protocol.AnyAbortTold &&
			(int(m) >= fd.cfg.Size || f != fd.overflowOf(id.Epoch, m) || m == fd.cfg.Self && fd.overflow.mayHave(id))
	})
}
