package stream

import (
	"testing"
	"testing/synctest"
)

func TestOnlyAFewTransactionsWaitForAnUnreachableServiceToLookUpTheirKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var k keepers
		want := func(when, service string, want int) {
			t.Helper()
			let := 0
			for range 10 {
				if k.enter(service) {
					let++
				}
			}
			if let != want {
				t.Errorf("%s, %d more of 10 were let wait for %s, want %d", when, let, service, want)
			}
		}
		k.enter("yard")
		k.noteUnreachable("yard")
		want("while it is unreachable", "yard", mostWaiting-1)
		want("while another is", "vessel", 10)
		k.noteCommit([]string{"yard"}, nil)
		want("once it is back", "yard", 10)
	})
}
