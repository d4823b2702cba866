package callers

import (
	"runtime"
	"sync"
	"testing"
)

// deep calls Goroutine on a stack that has had to grow, and so has moved.
func deep(frames int) uintptr {
	if frames == 0 {
		runtime.Gosched()
		return Goroutine()
	}
	return deep(frames - 1)
}

func TestAGoroutineKeepsANumberOfItsOwn(t *testing.T) {
	const n = 200
	var numbers sync.Map
	var named, ended sync.WaitGroup
	named.Add(n)
	for range n {
		ended.Go(func() {
			first := Goroutine()
			if _, taken := numbers.LoadOrStore(first, true); taken {
				t.Errorf("two goroutines have the number %d", first)
			}
			named.Done()
			named.Wait()
			if later := deep(5000); later != first {
				t.Errorf("a goroutine's number has changed from %d to %d", first, later)
			}
		})
	}
	ended.Wait()
}
