package failstop

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// A backlog is a database with some compactions that wait.
type backlog struct {
	pebble.DBForCompaction
	waiting, started int
	afterLook        func()
}

func (b *backlog) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	defer b.afterLook()
	return b.waiting > 0, pebble.WaitingCompaction{}
}

func (b *backlog) Schedule(pebble.CompactionGrantHandle) bool {
	b.waiting, b.started = b.waiting-1, b.started+1
	return true
}

func TestCompactionsRunOneAtATimeAndNoneIsLeftWaiting(t *testing.T) {
	s, db := new(scheduler), &backlog{afterLook: func() {}}
	s.Register(1, db)
	ask := func() {
		if granted, _ := s.TrySchedule(); granted {
			db.started++
		} else {
			db.waiting++
		}
	}
	expect := func(when string, started, waiting int) {
		t.Helper()
		if db.started != started || db.waiting != waiting {
			t.Fatalf("%s, %d have started and %d wait, want %d and %d", when, db.started, db.waiting, started, waiting)
		}
	}
	ask()
	ask()
	expect("while the first runs", 1, 1)
	s.Done()
	expect("after the first", 2, 0)
	db.afterLook = ask
	s.Done()
	expect("after one was asked for just as the last ended", 3, 0)
	ask()
	s.Unregister()
	s.Done()
	expect("after the database has closed", 3, 1)
}
