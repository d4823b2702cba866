package acceptor

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// If only the opener had saved an epoch, one bad disk would leave nobody who knows that it exists.
func TestNoEpochIsAnnouncedUntilAMajorityHasSavedIt(t *testing.T) {
	b := newBench()
	b.run()
	extend, ok := took[protocol.Extend](b)
	if !ok {
		t.Fatal("it opened no series")
	}
	if e, open := b.minter.minting.epoch(); open {
		t.Fatalf("ids may be minted in %v, which only its opener has saved", e)
	}
	b.hear(1, 1, protocol.Extended{Series: extend.Series.ID, Reach: extend.Series.Reach})
	if _, open := b.minter.minting.epoch(); !open {
		t.Error("no id may be minted, although a majority has saved the epoch")
	}
}

// We are new, and member 3 is away. It has lost one disk, and we hear of the series that name its present one first.
func TestASeatGoesToNoDiskThatIsLongGone(t *testing.T) {
	const gone, present = protocol.Incarnation(1<<60 | 1), protocol.Incarnation(1<<62 | 1)
	for name, x := range map[string]struct{ closed, old bool }{
		"only a closed series names it":                  {closed: true},
		"only a disk that is known to be old recalls it": {old: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := &bench{lists: map[protocol.Epoch]protocol.List{}}
			random := rand.New(rand.NewPCG(1, 1))
			b.Acceptor = New(Config{Size: 4, Retention: time.Hour, Epochs: DefaultEpochs, Rand: random}, b, b)
			b.Start(0, false)
			for i, seen := range []protocol.Incarnation{present, gone} {
				m := protocol.Member(i + 1)
				b.Connected(0, protocol.Peer(m)+1, protocol.Identity{Role: protocol.RoleAcceptor, Member: m})
				b.hear(0, m, protocol.Hello{
					Incarnation: protocol.Incarnation(m), Old: x.old && seen == gone,
					Seen: []protocol.Position{3: {Incarnation: seen}},
				})
				named := []protocol.Incarnation{9, 1, 2, seen}
				s := protocol.Series{ID: protocol.SeriesID(m)<<48 | 1, Incarnations: named, Reach: 1}
				b.hear(0, m, s)
				if x.closed && seen == gone {
					b.hear(0, m, protocol.Closed{Epoch: protocol.Epoch{Series: s.ID}})
				}
			}
			b.run()
			if opened, ok := took[protocol.Extend](b); !ok || opened.Series.Incarnations[3] != present {
				t.Errorf("it opened %+v, which should name %v", opened.Series, present)
			}
		})
	}
}
