package steps

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// TestTheGateKeepsTriesWellWithinTheLease offers a bottleneck twice what it can do, and then half.
func TestTheGateKeepsTriesWellWithinTheLease(t *testing.T) {
	const tick = time.Millisecond // the bottleneck finishes one try in each
	g := NewGate()
	var inside []protocol.Time
	var line []*Waiter
	now := protocol.Time(0)
	run := func(d time.Duration, arrivals func(n int) int) (committed, refused int, longest time.Duration) {
		for n := range int(d / tick) {
			now += tick
			for range arrivals(n) {
				if w, ok := g.Enter(now); !ok {
					refused++
				} else if w == nil {
					inside = append(inside, now)
				} else {
					line = append(line, w)
				}
			}
			if len(inside) > 0 {
				g.Leave(now, inside[0], true, false)
				committed, longest, inside = committed+1, max(longest, now-inside[0]), inside[1:]
			}
			for ; len(line) > 0 && (line[0].place == nil || now-line[0].since >= flow.OutageAfter); line = line[1:] {
				if g.GiveUp(now, line[0]) {
					inside = append(inside, now)
				} else {
					refused++
				}
			}
		}
		return committed, refused, longest
	}
	twice, half := func(int) int { return 2 }, func(n int) int { return n % 2 }
	if _, _, longest := run(10*time.Second, twice); longest > Lease/2 {
		t.Errorf("as the overload began, a try took %v", longest)
	}
	if committed, _, longest := run(20*time.Second, twice); committed != 20000 || longest > 2*flow.MaxQueueTime {
		t.Errorf("in the overload %d of 20,000 committed, and one took %v", committed, longest)
	}
	run(2*time.Second, half)
	if _, refused, longest := run(time.Second, half); refused > 0 || longest > tick {
		t.Errorf("after the overload %d were refused, and one took %v", refused, longest)
	}
}

// offer has two tries arrive in each millisecond for a while, and those that cannot enter at once go away.
// How long each takes depends on its number, and on how many are inside. It returns what the last quarter met.
func offer(takes func(n, inside int) time.Duration) (turnedAway int, longest time.Duration) {
	const length = 40 * time.Second
	g, inside, n := NewGate(), 0, 0
	ending := map[protocol.Time][]protocol.Time{} // when each began
	for now := time.Millisecond; now < length; now += time.Millisecond {
		for _, began := range ending[now] {
			g.Leave(now, began, true, false)
			inside--
		}
		if now == length*3/4 {
			turnedAway, longest = 0, 0
		}
		for range 2 {
			if w, ok := g.Enter(now); !ok || w != nil && !g.GiveUp(now, w) {
				turnedAway++
				continue
			}
			n, inside = n+1, inside+1
			took := takes(n, inside).Truncate(time.Millisecond) + time.Millisecond
			ending[now+took], longest = append(ending[now+took], now), max(longest, took)
		}
	}
	return turnedAway, longest
}

func TestShortTriesDoNotHoldTheGateOpenWhileLongOnesQueue(t *testing.T) {
	// Tries have one to eight steps, and each step waits behind all the tries inside.
	_, longest := offer(func(n, inside int) time.Duration { return time.Duration((1+n%8)*inside) * 250 * time.Microsecond })
	if longest > Lease/2 {
		t.Errorf("a try took %v", longest)
	}
}

func TestASlowServiceDoesNotCloseTheGateToOtherTries(t *testing.T) {
	turnedAway, _ := offer(func(n, _ int) time.Duration {
		if n%3 == 0 {
			return time.Second
		}
		return 5 * time.Millisecond
	})
	if turnedAway > 0 {
		t.Errorf("%d tries found the gate closed", turnedAway)
	}
}
