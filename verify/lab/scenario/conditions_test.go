package scenario

import (
	"testing"
	"time"
)

func TestOverlappingFaultsCompose(t *testing.T) {
	plan := mustParse(t, `
		event = [
			{at = "1s", for = "4s", do = "network", loss = 0.2, delay = "1ms"},
			{at = "2s", for = "1s", do = "network", loss = 0.5, target = ["acceptor:1"]},
			{at = "1s", for = "2s", do = "slow-disk", by = "10ms", target = ["acceptor:0"]},
			{at = "2s",             do = "slow-disk", by = "5ms", target = ["acceptor:all"]},
			{at = "1s", for = "2s", do = "cut", target = ["acceptor:0"]},
			{at = "2s", for = "2s", do = "cut", target = ["acceptor:1"], one_way = true},
			{at = "2s", for = "1s", do = "load", rate = 7}]
		cluster = {zones = 2}
		network = {loss = 0.05, zone_delay = "3ms"}`).Plan()

	type seen struct { // by acceptor 0; acceptor 1 is in another zone and acceptor 2 in the same
		until, slowSync, delayTo1, delayTo2 time.Duration
		lossTo1, lossTo2, rate              float64
		cutTo1                              bool
	}
	const s, ms = time.Second, time.Millisecond
	for at, want := range map[time.Duration]seen{
		-s:    {1 * s, 0, 3 * ms, 0, 0.05, 0.05, 30000, false},
		1 * s: {2 * s, 10 * ms, 4 * ms, ms, 0.2, 0.2, 30000, true},
		2 * s: {3 * s, 15 * ms, 4 * ms, ms, 0.5, 0.2, 7, true},
		3 * s: {4 * s, 5 * ms, 4 * ms, ms, 0.2, 0.2, 30000, false},
		5 * s: {Forever, 5 * ms, 3 * ms, 0, 0.05, 0.05, 30000, false},
	} {
		c := plan.Conditions(0, at)
		to1, to2 := c.Links[1], c.Links[2]
		got := seen{c.Until, c.SlowSync, to1.Delay.Duration, to2.Delay.Duration, to1.Loss, to2.Loss, c.Load.Rate, to1.Cut}
		if got != want {
			t.Errorf("at %v: got %+v, want %+v", at, got, want)
		}
	}
}
