package transport

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Each turn of a service puts its ping off. At the lowest rate, a turn that follows soon cancels that timer.
func TestTheAlarmIsNeverLateAndIsSeldomMovedOrRungInVain(t *testing.T) {
	const turns, ping = 10_000, 40 * time.Millisecond
	for rate, mostMoves := range map[float64]int{2: turns, 100: turns, 300: turns / 5} {
		dice := rand.New(rand.NewPCG(1, 2))
		var a alarmSetting
		var now time.Duration
		moves, early := 0, 0
		for i := range turns {
			wait, gap := ping, time.Duration(dice.ExpFloat64()/rate*float64(time.Second))
			if rate < 10 && i%2 == 0 {
				gap = time.Millisecond
			} else if rate < 10 {
				wait = time.Hour
			}
			if a.moves(now, now+wait) {
				moves++
			}
			if a.at > now+wait || a.at <= now {
				t.Fatalf("at %v the alarm is set for %v, and a timer for %v", now, a.at, now+wait)
			}
			if a.at < now+min(gap, wait-alarmTolerance) {
				early++
			}
			now += gap
		}
		if moves > mostMoves || early > turns/100 {
			t.Errorf("at %v turns a second the alarm was moved %d times, and rang early %d times", rate, moves, early)
		}
	}
}
