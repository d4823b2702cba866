package knob

import (
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// These take turns within a run, by the clock. SLICES has the variants, as in -/SPIN/SPIN+BG.
var Every, Lanes, LaneVotes, Spin, Background, OwnPoll, OwnHold, Old atomic.Bool

const slice = 600 * time.Millisecond

func init() {
	apply := func(variant string) {
		has := func(name string) bool { return strings.Contains("+"+variant+"+", "+"+name+"+") || On(name) }
		LaneVotes.Store(has("LANES") || LaneVotes.Load())
		Lanes.Store(has("LANES"))
		Spin.Store(has("SPIN"))
		Background.Store(has("BG"))
		OwnPoll.Store(has("POLL") || has("POLLHOLD"))
		OwnHold.Store(has("POLLHOLD"))
		Every.Store(has("EVERY"))
		Old.Store(has("OLD"))
	}
	apply("")
	if os.Getenv("SLICES") == "" || !strings.HasPrefix(os.Args[len(os.Args)-1], "acceptor") {
		return
	}
	variants := strings.Split(os.Getenv("SLICES"), "/")
	go func() {
		for {
			n := time.Now().UnixNano()/int64(slice) + 1
			time.Sleep(time.Until(time.Unix(0, n*int64(slice))))
			apply(variants[n%int64(len(variants))])
			time.Sleep(90 * time.Millisecond)
			LaneVotes.Store(Lanes.Load())
		}
	}()
}
