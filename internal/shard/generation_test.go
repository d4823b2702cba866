package shard

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
)

func TestNoClockTakesAGenerationBackOrChangesItsCount(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 999e6, time.UTC)
	was := Dated(firstMoved|onceEmptied, now)
	for _, clock := range []time.Time{{}, now.Add(-time.Hour), now, now.Add(time.Millisecond), now.AddDate(500, 0, 0)} {
		next := Dated(was+1, clock)
		if !Later(next, was) || misses(next, was) || next&^timeBits != was&^timeBits+1 || next < was {
			t.Errorf("at %v, %x follows %x", clock, next, was)
		}
	}
}

// The source gave the slot away in the past that was kept, and the target's backup is of another.
func TestARepairOpensASlotAsEmptiedIfItsCountOrItsTimeShowsAMissedMove(t *testing.T) {
	at := func(restores uint64, day int) uint64 {
		return Dated(firstMoved+restores*movesPerRestore, time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC))
	}
	for name, c := range map[string]struct{ given, got uint64 }{
		"control":                     {at(0, 2), at(0, 2)},
		"the counts agree":            {at(0, 2), at(0, 1)},
		"the backup's is higher":      {at(0, 2), at(3, 1)},
		"the clock has been set back": {at(1, 1), at(0, 2)},
	} {
		target, record := Self{Shard: 1, Tenure: 2}, Record{Phase: Doubted, Owner: 1, Generation: c.got}
		order := Mending([]Entry{{Owner: 1, Generation: c.given}, target.Entry(record)}, 1)
		order.Tenure = target.Tenure
		next, err := target.Apply(order, record)
		if err != nil || (next.Move == Emptied) != (c.given != c.got) || misses(next.Generation, c.given) {
			t.Errorf("%s: the record becomes %+v, %v", name, next, err)
		}
	}
}

func TestAMoveCountsRestoresAndNotShards(t *testing.T) {
	generation := func(shards int, restores uint32) uint64 {
		s := make(Survey, shards)
		for n := range s {
			s[n] = must(DecodeTable((&Table{Tenure: 2 + uint64(restores), Restores: restores}).Encode()))
		}
		for slot := 1; slot <= Slots; slot++ {
			s[0].Entries[slot] = Entry{Phase: Open, Generation: 1}
		}
		m, _ := s.Balance(1)
		return m.Generation
	}
	if first, again := generation(4, 0), generation(2, 1); !Later(again, first) || first != generation(2, 0) {
		t.Errorf("a move to four shards gives %d, and one to two after a restore %d", first, again)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestARepairSeesAMissedMoveOfAnotherClusterWhateverTheClock(t *testing.T) {
	knownbug.Fails(t, "ops-5022")
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	given, got := Dated(firstMoved, now), Dated(firstMoved, now.AddDate(1, 0, 0))
	order := Mending([]Entry{{Owner: 1, Generation: given}, {Phase: Doubted, Doubt: true, Owner: 1, Generation: got}}, 1)
	if !Later(order.Generation, got) {
		t.Error("the slot is opened as if it had the rows")
	}
}
