package lab

import (
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/lab/history"
)

func TestARunWithNoAnsweredLookupDoesNotPass(t *testing.T) {
	for answer, want := range map[history.Outcome]error{history.Unknown: errNoLookups, history.Aborted: nil} {
		r := &run{Options: Options{Out: t.TempDir()}, live: t.TempDir()}
		r.record.Start, r.record.End, r.record.Drained = 1, 2, history.Now().Add(time.Minute)
		r.record.Processes = []history.Process{{Name: "acceptor", Role: history.RoleAcceptor}, {Name: "client", Role: history.RoleClient}}
		recorder, err := history.Create(r.live, "client")
		if err != nil {
			t.Fatal(err)
		}
		recorder.Lookup(keelwright.ID{1}, answer)
		if err := recorder.Close(); err != nil {
			t.Fatal(err)
		}
		if _, err := r.judge(); !errors.Is(err, want) {
			t.Errorf("with one lookup that answered %v, the run ended with %v, want %v", answer, err, want)
		}
	}
}
