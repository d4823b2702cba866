package versions

import "testing"

func TestOnlyTheTestedVersionsOfTheServerAreAccepted(t *testing.T) {
	for major, want := range map[int]bool{13: false, 14: true, 18: true, 19: false} {
		if err := Check(major); (err == nil) != want {
			t.Errorf("PostgreSQL %d: %v", major, err)
		}
	}
}
