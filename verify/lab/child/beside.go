package child

import (
	"sync"
	"time"

	"github.com/keelwright/keelwright/verify/lab/system"
)

// syncCountAge is how stale a count of syncs may be within the window, as asking has a cost.
const syncCountAge = time.Second

// beside meters the program, if any, that an acceptor runs beside itself. When a reading fails,
// because the program is starting or gone, the last one stands.
type beside struct {
	mu       sync.Mutex
	program  system.Program
	cost     Cost
	resident int64
	counted  time.Time
}

func (b *beside) set(p system.Program) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.program = p
}

func (b *beside) spent(exact bool) Cost {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.program == nil {
		return Cost{}
	}
	if cpu, resident, err := b.program.Usage(); err == nil {
		b.cost.CPU, b.resident = cpu, resident
	}
	if exact || time.Since(b.counted) >= syncCountAge {
		b.counted = time.Now()
		if syncs, err := b.program.Syncs(); err == nil {
			b.cost.Syncs = syncs
		}
	}
	return b.cost
}
