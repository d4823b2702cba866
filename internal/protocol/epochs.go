package protocol

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// Epochs is a few epochs, packed so that a mark or a post has room for them. It begins with a zero byte, and the empty string
// says nothing at all, not even that there are none.
type Epochs string

// NoEpochs says that there are none.
const NoEpochs Epochs = "\x00"

// A post has room for so many.
const MaxGivenUp, MaxDoubted = 128, 16

// MaxEpochsBytes is the size of the longest.
const MaxEpochsBytes = 1 + 9*MaxGivenUp

// A shortEpoch has half of its series' bits, which is enough to tell the series of one cluster apart.
type shortEpoch struct{ series, number uint32 }

func shorten(e Epoch) shortEpoch { return shortEpoch{uint32(e.Series ^ e.Series>>32), e.Number} }

func shortenAll(epochs iter.Seq[Epoch]) (all []shortEpoch) {
	for e := range epochs {
		all = append(all, shorten(e))
	}
	return all
}

func (x Epochs) all() iter.Seq[shortEpoch] {
	return func(yield func(shortEpoch) bool) {
		for rest := []byte(x[min(1, len(x)):]); len(rest) > 4; {
			number, n := binary.Uvarint(rest[4:])
			if n <= 0 || !yield(shortEpoch{binary.LittleEndian.Uint32(rest), uint32(number)}) {
				return
			}
			rest = rest[4+n:]
		}
	}
}

func packEpochs(all []shortEpoch) Epochs {
	packed := []byte(NoEpochs)
	for _, e := range all {
		packed = binary.AppendUvarint(binary.LittleEndian.AppendUint32(packed, e.series), uint64(e.number))
	}
	return Epochs(packed)
}

// EpochsOf packs some epochs in a reproducible order. It returns the empty string for none.
func EpochsOf(epochs iter.Seq[Epoch]) Epochs {
	all := shortenAll(epochs)
	if len(all) == 0 {
		return ""
	}
	slices.SortFunc(all, func(a, b shortEpoch) int {
		return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.number, b.number))
	})
	return packEpochs(all)
}

// Has reports whether an epoch is one of them.
func (x Epochs) Has(e Epoch) bool {
	for one := range x.all() {
		if one == shorten(e) {
			return true
		}
	}
	return false
}

// A Past has at most one epoch of each series, and stands for all the epochs below those.
type Past Epochs

func (p Past) end(series uint32) uint32 {
	for e := range Epochs(p).all() {
		if e.series == series {
			return e.number
		}
	}
	return 0
}

// PastBelow returns what is below some epochs.
func PastBelow(ends []Epoch) Past { return highest(shortenAll(slices.Values(ends))) }

// highest keeps one epoch of each series. Beyond MaxGivenUp series, it leaves out the later ones.
func highest(ends []shortEpoch) Past {
	all, index := ends[:0], map[uint32]int{}
	for _, e := range ends {
		if i, found := index[e.series]; found {
			all[i].number = max(all[i].number, e.number)
		} else if len(all) < MaxGivenUp && e.number > 0 {
			index[e.series], all = len(all), append(all, e)
		}
	}
	return Past(packEpochs(all))
}

// Has reports whether an epoch is in it.
func (p Past) Has(e Epoch) bool { return len(p) > 1 && e.Number < p.end(shorten(e).series) }

// Union returns what is in either, as far as there is room.
func (p Past) Union(other Past) Past {
	if other == "" || other == p {
		return p
	}
	return highest(slices.AppendSeq(slices.Collect(Epochs(p).all()), Epochs(other).all()))
}

// Intersection returns what is in both. One that says nothing is passed over.
func (p Past) Intersection(other Past) Past {
	if p == "" || other == "" || other == p {
		return max(p, other)
	}
	var all []shortEpoch
	for e := range Epochs(p).all() {
		all = append(all, shortEpoch{e.series, min(e.number, other.end(e.series))})
	}
	return highest(all)
}

// InSeriesOf leaves out every other series.
func (p Past) InSeriesOf(epochs []Epoch) Past {
	kept := map[uint32]bool{}
	for _, e := range epochs {
		kept[shorten(e).series] = true
	}
	return highest(slices.DeleteFunc(slices.Collect(Epochs(p).all()), func(e shortEpoch) bool { return !kept[e.series] }))
}
