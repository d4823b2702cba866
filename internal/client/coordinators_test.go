package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func candidatesOf(groups protocol.GroupID) (candidates []Candidate) {
	for g := range groups {
		for m := range protocol.Member(3) {
			x := Candidate{Epoch: protocol.Epoch{Series: protocol.SeriesID(g.Acceptor(m))<<48 | 1}, WaitStats: new(WaitStats)}
			x.observe(4 * time.Millisecond)
			candidates = append(candidates, x)
		}
	}
	return candidates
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
	farFrom := func(x []Candidate) { x[1].distance, x[2].distance = 2*time.Millisecond, 2*time.Millisecond }
	coalesce := func(candidates []Candidate, waitAtFirst time.Duration) {
		for _, x := range candidates {
			x.setCoalescing(true)
		}
		candidates[0].usual.Store(int64(waitAtFirst))
	}
	for _, c := range []struct {
		name    string
		groups  protocol.GroupID
		arrange func([]Candidate)
		first   int // how many of the candidates are counted
		want    share
	}{
		{"equal members", 1, func([]Candidate) {}, 1, third},
		{"equal groups", 3, func([]Candidate) {}, 3, third},
		{"a member that keeps us waiting", 1, func(x []Candidate) { x[0].begin() }, 1, explored},
		{"one of two idle members", 1, func(x []Candidate) { x[2].begin() }, 1, half},
		{"a group that keeps us waiting", 3, func(x []Candidate) { x[0].begin(); x[1].begin(); x[2].begin() }, 3, explored},
		{"a slow member, though idle", 1, func(x []Candidate) {
			for range 50 {
				x[0].observe(100 * time.Millisecond)
			}
			x[1].begin()
			x[2].begin()
		}, 1, explored},
		{"a member with some slow commits", 1, func(x []Candidate) {
			for range 50 {
				x[0].observe(time.Second)
				x[0].observe(4 * time.Millisecond)
			}
		}, 1, third},
		{"the first member that coalesces, though busy and slower", 1, func(x []Candidate) {
			coalesce(x, 100*time.Millisecond)
			x[0].begin()
		}, 1, all},
		{"the first member, when only another coalesces", 1, func(x []Candidate) { x[1].setCoalescing(true) }, 1, all},
		{"such members of equal groups", 3, func(x []Candidate) { coalesce(x, 4*time.Millisecond) }, 1, third},
		{"one that coalesces, and has stalled", 1, func(x []Candidate) {
			coalesce(x, 4*time.Millisecond)
			for range stalledAfter {
				x[0].begin()
			}
		}, 1, explored},
		{"one that coalesces, and is far away", 1, func(x []Candidate) {
			coalesce(x, 8*time.Millisecond)
			x[0].distance = 10 * time.Millisecond
		}, 1, explored},
		{"one that is far away, once the near ones have failed to cope", 1, func(x []Candidate) {
			coalesce(x, 8*time.Millisecond)
			x[0].distance = 10 * time.Millisecond
			for _, wait := range []time.Duration{100 * time.Millisecond, 4 * time.Millisecond} {
				for range 500 {
					x[1].observe(wait)
				}
				soleCoordinator(x, 0)
			}
		}, 1, all},
		{"the near member, though busy", 1, func(x []Candidate) { farFrom(x); x[0].begin() }, 1, all},
		{"the near member, once it falls behind", 1, func(x []Candidate) {
			farFrom(x)
			x[0].begin()
			for range 50 {
				x[0].observe(6 * time.Millisecond)
			}
		}, 1, explored},
	} {
		t.Run(c.name, func(t *testing.T) {
			candidates := candidatesOf(c.groups)
			c.arrange(candidates)
			picked, got := map[*WaitStats]int{}, 0.0
			for range picks {
				picked[pick(candidates).WaitStats]++
			}
			for _, x := range candidates[:c.first] {
				got += float64(picked[x.WaitStats]) / picks
			}
			if got < c.want.least || got > c.want.most {
				t.Errorf("it got %.4f of the picks, want %+v", got, c.want)
			}
		})
	}
}

// To spread over the other members would have every service wake for each of them.
func TestClientsLeaveASlowSoleCoordinatorTogetherAndComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, slow = 8 * time.Millisecond, 60 * time.Millisecond
		time.Sleep(time.Until(processStart))
		candidates := candidatesOf(1)
		candidates[0].setCoalescing(true)
		second := func(waits ...time.Duration) (picked [3]int) {
			for range 10_000 {
				time.Sleep(100 * time.Microsecond)
				i := slices.Index(candidates, pick(candidates))
				picked[i]++
				candidates[i].observe(waits[i])
			}
			return picked
		}
		second(quick, quick, quick)
		for range 2 {
			if picked := second(slow, slow, slow); picked[0] < 9900 {
				t.Errorf("with every member slow, the three got %v", picked)
			}
		}
		second(quick, quick, quick)
		second(slow, quick, quick)
		second(slow, quick, quick) // the first is enough, unless no transaction happens to try another member
		if picked := second(slow, quick, quick); picked[1] < 5000 || picked[2] > 100 {
			t.Errorf("with the first member slow, the three got %v", picked)
		}
		for range 4 {
			second(quick, quick, quick)
		}
		if picked := second(quick, quick, quick); picked[0] < 9900 {
			t.Errorf("after it recovered, the three got %v", picked)
		}
	})
}

// offer begins a client's share of Harborline's peak for a while. A commit at the first member takes one time, and at the others another.
func offer(candidates []Candidate, lasting, atFirst, atOthers time.Duration) (shareOfFirst float64) {
	const gap = 250 * time.Microsecond
	first := 0
	for range lasting / gap {
		time.Sleep(gap)
		if x := pick(candidates); x == candidates[0] {
			x.observe(atFirst)
			first++
		} else {
			x.observe(atOthers)
		}
	}
	return float64(first) / float64(lasting/gap)
}

// A backlog slows every member, and the busy one most. Each that clients turned to would have the same backlog, and a longer one.
func TestClientsStayWithASoleCoordinatorThroughABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busy, idle = 400 * time.Millisecond, 40 * time.Millisecond
		time.Sleep(time.Until(processStart) + time.Minute)
		candidates := candidatesOf(1)
		candidates[0].setCoalescing(true)
		if share := offer(candidates, 3*time.Second, busy, idle); share < 0.99 {
			t.Errorf("in a sudden load's first seconds, it had %.2f of the work", share)
		}
		offer(candidates, 10*time.Second, busy, idle)
		if share := offer(candidates, time.Second, busy, idle); share > 0.01 {
			t.Errorf("the control: after it had stayed so much slower, it had %.2f of the work", share)
		}
	})
}

// Services are woken by two members until the last client is back.
func TestAClientMostlyExploresTheCoordinatorThatItLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart))
		candidates := candidatesOf(1)
		candidates[0].setCoalescing(true)
		explored := func() (n [3]int) {
			for i := range 3000 {
				n[slices.Index(candidates, explore(candidates, candidates[i%3]))]++
			}
			return n
		}
		if n := explored(); n != [3]int{1000, 1000, 1000} {
			t.Errorf("the control: with none left, the three were tried %v times", n)
		}
		offer(candidates, 10*time.Second, 100*time.Millisecond, 8*time.Millisecond)
		if n := explored(); n[0] < 2200 || n[2] < 100 {
			t.Errorf("with the first left, the three were tried %v times", n)
		}
	})
}

func TestPickAnyAvoidsAGroupIfItCan(t *testing.T) {
	for candidates, i := candidatesOf(2), 0; i < 100; i++ {
		if pickAny(candidates, 0).group() == 0 {
			t.Fatal("picked the group that was to be avoided")
		}
	}
	if pickAny(candidatesOf(1), 0).group() != 0 {
		t.Error("the only group must be picked even if it is to be avoided")
	}
}

func TestStepsAvoidASoleCoordinatorIfAnotherAcceptorIsAsNear(t *testing.T) {
	for _, othersAt := range []time.Duration{0, 10 * time.Millisecond} {
		candidates := []Candidate{{WaitStats: new(WaitStats)}, {distance: othersAt, WaitStats: new(WaitStats)}, {distance: othersAt, WaitStats: new(WaitStats)}}
		candidates[0].setCoalescing(true)
		for i := range candidates {
			candidates[i].Epoch = candidatesOf(1)[i].Epoch
		}
		picked := map[protocol.AcceptorID]int{}
		for range 1000 {
			relay := pickRelay(candidates, pick(candidates).id())
			if picked[relay]++; pickRelay(candidates, 2) != relay {
				t.Fatal("two tries chose different relays")
			}
		}
		sole, second, third := picked[0], picked[1], picked[2]
		if othersAt == 0 && third < 1000 || othersAt > 0 && sole < 950 {
			t.Errorf("with the others %v away, the three relayed %d, %d and %d tries", othersAt, sole, second, third)
		}
	}
}

// A process that wakes still has the epochs of long ago, until it finds that its sessions have ended.
func TestAClientThatWasFrozenBeginsNothingInAnOldEpoch(t *testing.T) {
	for name, tc := range map[string]struct {
		frozen    time.Duration
		hasTurned bool
	}{"a control": {0, true}, "before its first turn": {time.Hour, false}, "just after": {time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, old, fresh := &Conn{origin: time.Now()}, candidatesOf(1)[:1], candidatesOf(1)[:1]
				fresh[0].Epoch = protocol.Epoch{Series: old[0].Epoch.Series + 1}
				c.coordinators.Store(&coordinators{candidates: old})
				if time.Sleep(tc.frozen); tc.hasTurned {
					c.noteTurn()
				}
				time.AfterFunc(100*time.Millisecond, func() { c.coordinators.Store(&coordinators{candidates: fresh}) })
				got, refusal := c.Choose(t.Context(), 0, NoGroup)
				if refusal != nil || (got.Epoch == fresh[0].Epoch) != (tc.frozen > 0) {
					t.Errorf("Choose = %v, %v", got.Epoch, refusal)
				}
			})
		})
	}
}
