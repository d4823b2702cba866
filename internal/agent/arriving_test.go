//go:build !race

package agent

import (
	"io"
	"net/http"
	"runtime"
	"testing"

	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

// Under the race detector this would take several gigabytes.
func TestRequestsThatAreStillArrivingCountTowardsTheBoundOnMemory(t *testing.T) {
	url, most := newRig(t).agent(t)+pb.TransactionServiceBeginProcedure, make([]byte, maxRequestBytes-1)
	for range 2 * maxBegunBytes / maxRequestBytes {
		body, sender := io.Pipe()
		defer sender.CloseWithError(io.ErrUnexpectedEOF)
		go func() {
			if reply, err := http.Post(url, "application/proto", body); err == nil {
				reply.Body.Close()
			}
		}()
		_, _ = sender.Write(most) // which fails if the agent has refused it
	}
	var memory runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&memory); memory.HeapAlloc > maxBegunBytes*3/2 {
		t.Errorf("the agent holds %d MiB", memory.HeapAlloc>>20)
	}
}
