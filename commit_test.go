package keelwright

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAnInvalidTransactionThatFailedOverIsTriedAgain(t *testing.T) {
	if err := (&AbortedError{Cause: publicCause(protocol.Invalid)}); !new(Client).worthRetrying(err, 0) {
		t.Errorf("Commit would return %q, and not go on to ErrInvalid", err)
	}
}

func TestRetriesStayWithinTheirBudget(t *testing.T) {
	const work = 30_000
	var budget retryBudget
	var retries [maxTries]int
	total := 0
	for range work { // none of which can ever commit
		budget.earn()
		for try := uint8(0); try+1 < maxTries && budget.spend(try); try++ {
			retries[try]++
			total++
		}
	}
	if most := (work + maxTries*budgetPerTry) / retryCost; total > most || total < work/retryCost {
		t.Errorf("%d retries, want %d to %d", total, work/retryCost, most)
	}
	if retries[0] < total*9/10 {
		t.Errorf("first retries got only %d of %d", retries[0], total)
	}
}

func TestOnlyAFullCoordinatorsAbortIsTriedAgain(t *testing.T) {
	c := new(Client)
	if !c.worthRetrying(&AbortedError{Cause: CauseBusy}, 0) {
		t.Error("a transaction that failed over to a full coordinator is not tried again")
	}
	if c.worthRetrying(&AbortedError{Cause: CauseBusy, Service: "yard"}, 0) {
		t.Error("a store that is busy is asked again")
	}
}
