package service

import "testing"

func TestAWordThatIsSavedInMidSearchIsReadWhole(t *testing.T) {
	const drawn = 876_543_210
	asked := 0
	found, err := readDrawn(func(n int) (bool, error) {
		asked++
		return asked > 10 && n <= drawn, nil
	})
	if found != drawn || err != nil {
		t.Errorf("got %d and %v, want %d", found, err, drawn)
	}
}
