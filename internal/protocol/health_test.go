package protocol_test

import (
	"testing"
	"time"
)

func TestNobodyServesWhileAMajoritysDisksHang(t *testing.T) {
	withControl(t, "only B's does", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.process("B").stalled, r.process("C").stalled = true, !isControl
		r.submit("A")
		if r.run(15 * time.Second); r.process("A").acceptor().Serving() != isControl {
			t.Errorf("A should serve: %v", isControl)
		}
		r.process("C").stalled = false
		if r.run(2 * time.Second); !r.process("A").acceptor().Serving() || len(r.process("port").store.memory.held) > 0 {
			t.Errorf("the group has not recovered: %q", r.lines)
		}
	})
}
