package client

import "testing"

func TestRetriesStayWithinTheirBudget(t *testing.T) {
	const work = 30_000
	var budget RetryBudget
	var retries [MaxTries]int
	total := 0
	for range work { // none of which can ever commit
		budget.Earn()
		for try := uint8(0); try+1 < MaxTries && budget.Spend(try); try++ {
			retries[try]++
			total++
		}
	}
	if most := (work + MaxTries*budgetPerTry) / retryCost; total > most || total < work/retryCost {
		t.Errorf("%d retries, want %d to %d", total, work/retryCost, most)
	}
	if retries[0] < total*9/10 {
		t.Errorf("first retries got only %d of %d", retries[0], total)
	}
}
