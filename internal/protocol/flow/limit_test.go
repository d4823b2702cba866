package flow

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// drive runs 10,000 requests a second through a limit for 20 s, to a server that answers each
// at the time that it returns. It reports the share admitted in the last 5 s, and their mean wait.
func drive(l *Limit, server func(now protocol.Time) protocol.Time) (admitted float64, wait time.Duration) {
	const deadline, gap = 3 * time.Second, 100 * time.Microsecond
	type request struct{ asked, ends protocol.Time }
	var waiting []request
	var part, taken, answers int
	for now := gap; now <= 20*time.Second; now += gap {
		late := now > 15*time.Second
		for len(waiting) > 0 && waiting[0].ends <= now {
			l.Add(&part, -1)
			if took := now - waiting[0].asked; took >= deadline {
				l.TimedOut(now, now-took)
			} else if l.Answered(now, now-took, took); late {
				wait, answers = wait+took, answers+1
			}
			waiting = waiting[1:]
		}
		if l.Admits(now, part, 0) {
			l.Add(&part, 1)
			waiting = append(waiting, request{now, min(server(now), now+deadline)})
			if late {
				taken++
			}
		}
	}
	return float64(taken) / 50_000, wait / time.Duration(max(answers, 1))
}

func TestASlowHealthyServiceGetsAllThatItIsOffered(t *testing.T) {
	l := NewLimit(RestingPerService)
	if admitted, _ := drive(&l, func(now protocol.Time) protocol.Time { return now + 300*time.Millisecond }); admitted < 0.999 {
		t.Errorf("%.3f admitted, with a limit of %d", admitted, l.Max)
	}
}

func TestASaturatedServiceIsKeptBusyAndDrained(t *testing.T) {
	l := NewLimit(RestingPerService)
	var free protocol.Time
	admitted, wait := drive(&l, func(now protocol.Time) protocol.Time { // it can do 2,000 a second
		free = max(free, now) + 500*time.Microsecond
		return free
	})
	if admitted < 0.19 || wait > 275*time.Millisecond {
		t.Errorf("%.3f admitted, and they waited %v", admitted, wait)
	}
}

func TestAStuckServiceGetsLessAndLess(t *testing.T) {
	l := NewLimit(RestingPerService)
	drive(&l, func(protocol.Time) protocol.Time { return protocol.Never })
	if l.Max != LeastInFlight {
		t.Errorf("the limit is %d", l.Max)
	}
}

func TestAServiceThatBecomesSlowGetsAllThatItIsOfferedAgain(t *testing.T) {
	l := NewLimit(RestingPerService)
	if admitted, _ := drive(&l, func(now protocol.Time) protocol.Time {
		if now < 2*time.Second {
			return now + time.Millisecond
		}
		return now + 400*time.Millisecond
	}); admitted < 0.999 {
		t.Errorf("%.3f admitted, with a limit of %d", admitted, l.Max)
	}
}

// Now and then an answer is quick, because the service had begun on that transaction for another coordinator.
func TestAQuickAnswerDoesNotCostASlowServiceItsLimit(t *testing.T) {
	for name, oneIn := range map[string]int{"control: none is quick": 1 << 30, "one in a thousand is": 1000} {
		t.Run(name, func(t *testing.T) {
			l := NewLimit(RestingPerService)
			var asked []protocol.Time
			var part, answers, refused int
			for now := time.Millisecond; now < time.Minute; now += time.Millisecond {
				for ; len(asked) > 0 && now-asked[0] >= 2*time.Second; asked = asked[1:] {
					l.Add(&part, -1)
					l.Answered(now, asked[0], now-asked[0])
					if answers++; answers%oneIn == 0 {
						l.Answered(now, now-time.Millisecond, time.Millisecond)
					}
				}
				if l.Admits(now, part, 0) {
					l.Add(&part, 1)
					asked = append(asked, now)
				} else if now > 40*time.Second {
					refused++
				}
			}
			if refused > 0 {
				t.Errorf("%d of the last 20,000 were refused, with a limit of %d", refused, l.Max)
			}
		})
	}
}

// Or a queue could stand for as long as the answers once took.
func TestAServiceThatIsQuickAgainIsHeldToThat(t *testing.T) {
	l := NewLimit(RestingPerService)
	var free protocol.Time
	_, wait := drive(&l, func(now protocol.Time) protocol.Time {
		if now < 4*time.Second {
			return now + 2*time.Second
		}
		free = max(free, now) + 500*time.Microsecond
		if now < 8*time.Second {
			free = now + time.Millisecond
		}
		return free
	})
	if wait > 275*time.Millisecond {
		t.Errorf("they waited %v", wait)
	}
}

// Each batch has a large fixed cost, so the service keeps up only once requests wait for 200 ms or so.
func TestAServiceThatNeedsLargeBatchesGetsThem(t *testing.T) {
	l := NewLimit(RestingPerService)
	var begins, ends protocol.Time
	var size int
	admitted, wait := drive(&l, func(now protocol.Time) protocol.Time {
		if now < 2*time.Second {
			return now + time.Millisecond
		}
		if now >= begins { // its cost is reckoned from the batch before
			begins = max(ends, now)
			ends, size = begins+40*time.Millisecond+time.Duration(size)*70*time.Microsecond, 0
		}
		size++
		return ends
	})
	if admitted < 0.999 || wait < 150*time.Millisecond {
		t.Errorf("%.3f admitted, and they waited %v", admitted, wait)
	}
}

func TestAFullLimitAdmitsAnAccountThatIsWithinItsShare(t *testing.T) {
	l := NewLimit(RestingPerService)
	var flooder, other int
	for _, part := range []*int{&flooder, &other} {
		for l.Admits(time.Second, *part, 0) {
			l.Add(part, 1)
		}
	}
	if flooder != RestingPerService || other != RestingPerService/2 {
		t.Errorf("the first account got %d in, and the second %d", flooder, other)
	}
}

func TestOnlyAStrictLimitIsCutForAModestQueue(t *testing.T) {
	for _, strict := range []bool{false, true} {
		l, inFlight := NewLimit(1000), 0
		l.Strict = strict
		l.Add(&inFlight, 1000)
		for now := time.Second; now < 2*time.Second; now += time.Millisecond {
			l.Answered(now, now-MaxQueueTime/2, MaxQueueTime/2)
		}
		if cut := l.Max < 1000; cut != strict {
			t.Errorf("with Strict %v, the limit went from 1000 to %d", strict, l.Max)
		}
	}
}

// It takes 300 ms, and answers nothing for six seconds.
func TestASlowServiceGetsAllThatItIsOfferedSoonAfterAStall(t *testing.T) {
	l := NewLimit(RestingPerService)
	if admitted, _ := drive(&l, func(now protocol.Time) protocol.Time {
		if now > 8*time.Second {
			now = max(now, 14*time.Second)
		}
		return now + 300*time.Millisecond
	}); admitted < 0.999 {
		t.Errorf("%.3f admitted, with a limit of %d", admitted, l.Max)
	}
}
