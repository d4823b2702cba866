package transport_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// exchangesUnder returns the bytes that an exchange takes once both ends know the link, and the share that waited for a timer.
func exchangesUnder(n *network, c netfault.Conditions) (bytes, late float64) {
	sent := func() uint64 { return n.dialer.Stats().BytesSent + n.listener.Stats().BytesSent }
	n.set(c)
	exchanges(n, 50, 60*time.Second)
	before := sent()
	waits := exchanges(n, 50, 200*time.Second)
	all := float64(len(waits))
	return float64(sent()-before) / all, float64(len(slices.DeleteFunc(waits, func(w time.Duration) bool { return w < ms }))) / all
}

func TestCopiesGetPacketsOfTheirOwnOnlyWhileTheyHelp(t *testing.T) {
	n := thrifty(t, netfault.Conditions{})
	clean, _ := exchangesUnder(n, netfault.Conditions{})
	for _, c := range []struct {
		netfault.Conditions
		mostBytes, mostLate float64
	}{
		{netfault.Conditions{Loss: 0.05}, 2.1, 0.01},
		{netfault.Conditions{Loss: 0.05, LossSlot: 200 * us}, 1.45, 0.12},
		{netfault.Conditions{Loss: 0.05}, 2.1, 0.01},
		{netfault.Conditions{Loss: 0.05, LossBurst: 4}, 1.45, 0.12},
		{netfault.Conditions{}, 1.05, 0}, // its numbers have grown longer
	} {
		bytes, late := exchangesUnder(n, c.Conditions)
		t.Logf("%+v: %.2f times the bytes, %.2f%% late", c.Conditions, bytes/clean, 100*late)
		if bytes > clean*c.mostBytes || late > c.mostLate {
			t.Errorf("want at most %.2f times, and %.2f%%", c.mostBytes, 100*c.mostLate)
		}
	}
}
