package keelwright

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func offersOf(groups protocol.GroupID) (offers []offer) {
	for g := range groups {
		for m := range protocol.Member(3) {
			o := offer{epoch: protocol.Epoch{Series: protocol.SeriesID(g.Acceptor(m))<<48 | 1}, record: new(record)}
			o.observe(4 * time.Millisecond)
			offers = append(offers, o)
		}
	}
	return offers
}

func TestPick(t *testing.T) {
	const picks = 30000
	type share struct{ least, most float64 }
	var (
		third    = share{0.25, 0.42}
		half     = share{0.45, 0.55}
		explored = share{1.0 / picks, 0.003}
		all      = share{0.99, 1}
	)
	farFrom := func(o []offer) { o[1].distance, o[2].distance = 2*time.Millisecond, 2*time.Millisecond }
	gather := func(offers []offer, waitAtFirst time.Duration) {
		for _, o := range offers {
			o.setGathering(true)
		}
		offers[0].usual.Store(int64(waitAtFirst))
	}
	for _, c := range []struct {
		name    string
		groups  protocol.GroupID
		arrange func([]offer)
		first   int // how many of the offers are counted
		want    share
	}{
		{"equal members", 1, func([]offer) {}, 1, third},
		{"equal groups", 3, func([]offer) {}, 3, third},
		{"a member that keeps us waiting", 1, func(o []offer) { o[0].begin() }, 1, explored},
		{"one of two idle members", 1, func(o []offer) { o[2].begin() }, 1, half},
		{"a group that keeps us waiting", 3, func(o []offer) { o[0].begin(); o[1].begin(); o[2].begin() }, 3, explored},
		{"a slow member, though idle", 1, func(o []offer) {
			for range 50 {
				o[0].observe(100 * time.Millisecond)
			}
			o[1].begin()
			o[2].begin()
		}, 1, explored},
		{"a member with some slow commits", 1, func(o []offer) {
			for range 50 {
				o[0].observe(time.Second)
				o[0].observe(4 * time.Millisecond)
			}
		}, 1, third},
		{"the first member that gathers, though busy and slower", 1, func(o []offer) {
			gather(o, 20*time.Millisecond)
			o[0].begin()
		}, 1, all},
		{"such members of equal groups", 3, func(o []offer) { gather(o, 4*time.Millisecond) }, 1, third},
		{"one that gathers, and has stalled", 1, func(o []offer) {
			gather(o, 4*time.Millisecond)
			for range stalledAfter {
				o[0].begin()
			}
		}, 1, explored},
		{"one that gathers, and is far slower", 1, func(o []offer) { gather(o, 100*time.Millisecond) }, 1, explored},
		{"one that gathers, and is far away", 1, func(o []offer) {
			gather(o, 8*time.Millisecond)
			o[0].distance = 10 * time.Millisecond
		}, 1, explored},
		{"the near member, though busy", 1, func(o []offer) { farFrom(o); o[0].begin() }, 1, all},
		{"the near member, once it falls behind", 1, func(o []offer) {
			farFrom(o)
			o[0].begin()
			for range 50 {
				o[0].observe(6 * time.Millisecond)
			}
		}, 1, explored},
	} {
		t.Run(c.name, func(t *testing.T) {
			offers := offersOf(c.groups)
			c.arrange(offers)
			picked, got := map[*record]int{}, 0.0
			for range picks {
				picked[pick(offers).record]++
			}
			for _, o := range offers[:c.first] {
				got += float64(picked[o.record]) / picks
			}
			if got < c.want.least || got > c.want.most {
				t.Errorf("it got %.4f of the picks, want %+v", got, c.want)
			}
		})
	}
}

func TestPickAnyAvoidsAGroupIfItCan(t *testing.T) {
	for offers, i := offersOf(2), 0; i < 100; i++ {
		if pickAny(offers, 0).group() == 0 {
			t.Fatal("picked the group that was to be avoided")
		}
	}
	if pickAny(offersOf(1), 0).group() != 0 {
		t.Error("the only group must be picked even if it is to be avoided")
	}
}

func TestStepsSpareASoleCoordinatorIfAnotherAcceptorIsAsNear(t *testing.T) {
	for _, othersAt := range []time.Duration{0, 10 * time.Millisecond} {
		offers := []offer{{record: new(record)}, {distance: othersAt, record: new(record)}, {distance: othersAt, record: new(record)}}
		offers[0].setGathering(true)
		picked := map[*record]int{}
		for range 1000 {
			picked[pickRelay(offers).record]++
		}
		sole, second, third := picked[offers[0].record], picked[offers[1].record], picked[offers[2].record]
		if othersAt == 0 && (sole > 0 || second < 300 || third < 300) || othersAt > 0 && sole < 950 {
			t.Errorf("with the others %v away, the three relayed %d, %d and %d tries", othersAt, sole, second, third)
		}
	}
}
