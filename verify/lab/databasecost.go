package lab

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/verify/lab/child"
)

// meterInterval is how often the database servers' costs are read, and so how much a kill can hide.
const meterInterval = time.Second

// syncQueries ask a server how many syncs it has made. The first that it understands is used.
var syncQueries = map[localdb.Kind][]string{
	localdb.Postgres: {
		"SELECT wal_sync FROM pg_stat_wal",
		"SELECT sum(fsyncs) FROM pg_stat_io WHERE object = 'wal'", // from version 18 on
	},
	localdb.MariaDB: {"SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'INNODB_DATA_FSYNCS'"},
	localdb.MySQL:   {"SELECT variable_value FROM performance_schema.global_status WHERE variable_name = 'INNODB_DATA_FSYNCS'"},
}

// A databaseMeter adds up what one server costs. Its processes come and go, and a reading fails
// while it is down, so each counter is followed apart and a failed reading is passed over.
type databaseMeter struct {
	server localdb.Address
	cost   child.Cost
	latest map[counter]uint64
}

// A counter is a number that grows for as long as a process or a thread lives.
type counter struct {
	name string
	pid  int
}

// meterDatabases returns what the database servers cost within the window.
func (r *run) meterDatabases(ctx context.Context) (total child.Cost) {
	var meters []*databaseMeter
	for _, db := range r.databases {
		meters = append(meters, &databaseMeter{server: db.Address, latest: map[counter]uint64{}})
	}
	end := r.scenario.Duration.Duration
	for at := time.Duration(0); len(meters) > 0 && r.sleepUntil(ctx, at); at = min(r.now()+meterInterval, end) {
		families := processFamilies()
		var wg sync.WaitGroup
		for _, m := range meters {
			wg.Go(func() {
				if m.read(ctx, families); at == 0 {
					m.cost = child.Cost{} // that was before the window
				}
			})
		}
		if wg.Wait(); at == 0 {
			end += r.now() // a first reading that a busy machine delays must not shorten the window
		} else if at == end {
			break
		}
	}
	for _, m := range meters {
		total = total.Plus(m.cost)
	}
	return total
}

// processFamilies lists each process of the machine under its own id, and under its parent's.
func processFamilies() map[int][]procfs.ProcStat {
	families := map[int][]procfs.ProcStat{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			families[stat.PID], families[stat.PPID] = append(families[stat.PID], stat), append(families[stat.PPID], stat)
		}
	}
	return families
}

func (m *databaseMeter) read(ctx context.Context, families map[int][]procfs.ProcStat) {
	pid, ok := m.pid()
	if !ok {
		return
	}
	for _, p := range families[pid] {
		m.cost.CPU += time.Duration(m.growth(counter{"cpu", p.PID}, uint64(p.CPUTime()*float64(time.Second))))
		threads, _ := procfs.AllThreads(p.PID)
		for _, thread := range threads {
			if status, err := thread.NewStatus(); err == nil {
				m.cost.ContextSwitches += m.growth(counter{"switches", thread.PID}, status.TotalCtxtSwitches())
			}
		}
	}
	if syncs, ok := m.syncs(ctx); ok {
		m.cost.Syncs += m.growth(counter{"syncs", pid}, syncs)
	}
}

// growth returns how much a counter has grown since it was last read, or since it began.
func (m *databaseMeter) growth(c counter, value uint64) uint64 {
	before := m.latest[c]
	m.latest[c] = value
	return value - min(before, value)
}

// pid reads the file that every kind of server keeps among its data.
func (m *databaseMeter) pid() (pid int, ok bool) {
	files, _ := filepath.Glob(filepath.Join(m.server.Dir, "data", "*.pid"))
	if len(files) == 0 {
		return 0, false
	}
	text, _ := os.ReadFile(files[0])
	_, err := fmt.Sscan(string(text), &pid)
	return pid, err == nil
}

func (m *databaseMeter) syncs(ctx context.Context) (syncs uint64, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, 5*meterInterval)
	defer cancel()
	db, err := m.server.Open("")
	if err != nil {
		return 0, false
	}
	defer db.Close()
	for _, query := range syncQueries[m.server.Kind] {
		if db.QueryRowContext(ctx, query).Scan(&syncs) == nil {
			return syncs, true
		}
	}
	return 0, false
}
