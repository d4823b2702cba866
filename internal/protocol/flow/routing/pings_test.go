package routing

import (
	"testing"
	"time"
)

func TestOnlyAParticipantsPingsBackOff(t *testing.T) {
	inFiveSeconds := func(d PingDelay) (pings int) {
		for waited := d.After(0); waited < 5*time.Second; waited += d.After(pings) {
			pings++
		}
		return pings
	}
	var client, participant PingDelay
	participant.NoteWait(time.Millisecond)
	if n := inFiveSeconds(participant); n < 10 || n > 20 {
		t.Errorf("a participant pinged %d times in five seconds", n)
	}
	// A client's pings are what moves a slow transaction off a coordinator that dies.
	if n := inFiveSeconds(client); n < 500 {
		t.Errorf("a client pinged only %d times in five seconds", n)
	}
}
