package lab

import "testing"

func TestOnlyACoreThatTakesAllTheDisksInterruptsIsSpared(t *testing.T) {
	if core, found := soleDiskCore([]uint64{3, 0, 500}); !found || core != 2 {
		t.Errorf("got core %d, %v", core, found)
	}
	for _, interrupts := range [][]uint64{{300, 200, 500}, {0, 0}, nil} {
		if core, found := soleDiskCore(interrupts); found {
			t.Errorf("%v: got core %d", interrupts, core)
		}
	}
}
