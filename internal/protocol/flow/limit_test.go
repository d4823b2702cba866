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
	var taken, answers int
	for now := gap; now <= 20*time.Second; now += gap {
		late := now > 15*time.Second
		for len(waiting) > 0 && waiting[0].ends <= now {
			if took := now - waiting[0].asked; took >= deadline {
				l.Abandon(now, true)
			} else if l.Answered(now, took); late {
				wait, answers = wait+took, answers+1
			}
			waiting = waiting[1:]
		}
		if l.Allows(8) {
			l.Begin(now)
			waiting = append(waiting, request{now, min(server(now), now+deadline)})
			if late {
				taken++
			}
		}
	}
	return float64(taken) / 50_000, wait / time.Duration(max(answers, 1))
}

func TestASlowHealthyServiceGetsAllThatItIsOffered(t *testing.T) {
	l := NewLimit(LeastPerService, RestingPerService)
	if admitted, _ := drive(&l, func(now protocol.Time) protocol.Time { return now + 300*time.Millisecond }); admitted < 0.999 {
		t.Errorf("%.3f admitted, with a limit of %d", admitted, l.Max)
	}
}

func TestASaturatedServiceIsKeptBusyAndDrained(t *testing.T) {
	l := NewLimit(LeastPerService, RestingPerService)
	var free protocol.Time
	admitted, wait := drive(&l, func(now protocol.Time) protocol.Time { // it can do 2,000 a second
		free = max(free, now) + 500*time.Microsecond
		return free
	})
	if admitted < 0.19 || wait > 50*time.Millisecond {
		t.Errorf("%.3f admitted, and they waited %v", admitted, wait)
	}
}

func TestAStuckServiceGetsLessAndLess(t *testing.T) {
	l := NewLimit(LeastPerService, RestingPerService)
	drive(&l, func(protocol.Time) protocol.Time { return protocol.Never })
	if l.Max != LeastPerService || l.Expected(20*time.Second) < SlowVote {
		t.Errorf("the limit is %d, and an answer is expected in %v", l.Max, l.Expected(20*time.Second))
	}
}
