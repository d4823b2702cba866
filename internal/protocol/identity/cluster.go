package identity

import (
	"crypto/sha256"
	"errors"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An id does not show its cluster, and a cluster aborts a transaction of which it knows nothing. So each part names
// its cluster, in a tag after its roster, which the store saves in the same write. To which cluster an id belongs never
// changes. So it does not matter which database shows the tag, nor which one is then told to discard the part.

// A ClusterTag stands for a cluster's name. The zero tag is that of all temporary clusters, since one clears up after another.
type ClusterTag [6]byte

// TagOf returns the tag of a cluster that is not temporary.
func TagOf(cluster string) ClusterTag {
	sum := sha256.Sum256([]byte(cluster))
	return ClusterTag(sum[:])
}

// Sign returns what a store is to save as a part's roster. It uses room if that is enough.
func (t ClusterTag) Sign(room []byte, roster protocol.Roster) []byte {
	return append(append(room[:0], roster...), t[:]...)
}

// An Owner is whose a part is.
type Owner uint8

// The owners.
const (
	Unsigned Owner = iota // an earlier release prepared it, so it belongs to the store's cluster; see [Tenure]
	Ours
	Theirs
)

// Read is the inverse of [ClusterTag.Sign]. An id certifies its roster, so a tag cannot be mistaken for a part of that.
func (t ClusterTag) Read(id protocol.ID, saved []byte) (protocol.Roster, Owner) {
	n := len(saved) - len(t)
	if n < 0 || protocol.Roster(saved[:n]).Services(id) == nil {
		return saved, Unsigned
	} else if ClusterTag(saved[n:]) != t {
		return saved[:n:n], Theirs
	}
	return saved[:n:n], Ours
}

// A Tenure says whether a whole store is a cluster's, so that no other gives it work. A store has a mark that counts how
// often it has joined a cluster, and one for each cluster that says which of those times was the last that it joined that one.
type Tenure struct {
	Cluster      string
	Joined, Ours uint32
}

// maxTenures is more moves than any store makes.
const maxTenures = 1 << 10

var errEveryMark = errors.New("it calls a part forgotten in a series for which it was never given such a floor")

// ReadTenure takes a function that reports whether the store has a mark.
func ReadTenure(cluster string, has func(protocol.Epoch) (bool, error)) (t Tenure, err error) {
	count := func(name string) (n uint32) {
		for more := err == nil; more; {
			if more, err = has(tenureMark(name, n+1)); more {
				n++
			}
			if n > maxTenures {
				more, err = false, errEveryMark
			}
		}
		return n
	}
	// In this order, since a replica may be writing both, and it writes ours first.
	t.Cluster, t.Joined = cluster, count("")
	t.Ours = count(cluster)
	return t, err
}

// IsOurs reports whether ours is the last cluster that the store has joined.
func (t Tenure) IsOurs() bool { return t.Ours > 0 && t.Ours >= t.Joined }

// Marks returns those that make the store ours.
func (t Tenure) Marks() []protocol.Epoch {
	n := t.Joined + 1
	if t.IsOurs() {
		n = t.Ours
	}
	return []protocol.Epoch{tenureMark(t.Cluster, n), tenureMark("", n)}
}

// Next returns the mark that the store has once it has joined another cluster after ours.
func (t Tenure) Next() protocol.Epoch { return tenureMark("", t.Marks()[0].Number+1) }

func tenureMark(cluster string, n uint32) protocol.Epoch { return NamedMark("the cluster "+cluster, n) }
