package docs

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
)

// Eight callers book, while the server begins new binary logs by a flush and by a crash. Somebody then deletes every booking,
// and two more logs follow.
func TestTheGuideRestoresMySQLToThePointOrFails(t *testing.T) {
	for _, v := range versions {
		t.Run(v.name, func(t *testing.T) { restoreToAPoint(t, v) })
	}
}

func restoreToAPoint(t *testing.T, v version) {
	programs, err := v.programs(localdb.MySQL)
	notrun.SkipIf(t, err)
	s, old := newSite(t), &book{name: "customs", kind: localdb.MySQL, programs: programs}
	old.create(s)
	old.serve(t, s.dir, false)
	var next atomic.Int64
	s.bookAtOnce(&next, 20)
	dump := strings.Replace(s.blocks[0].text, "mysqldump ", "mysqldump --source-data=2 ", 1)
	s.save("begin-dumps.sh", strings.NewReplacer("begin vessel", ":", "begin billing", ":").Replace(dump))
	s.run(strings.Replace(s.blocks[1].text, "vessel billing ", "", 1))
	eventually(t, "the dump is complete", func() bool { return s.try("mv customs.sql base.sql") == nil })

	s.bookAtOnce(&next, 600)
	s.run(`mysql -e 'FLUSH BINARY LOGS'`)
	s.bookAtOnce(&next, 100)
	old.server.Kill()
	check(t, old.server.Start())
	s.bookAtOnce(&next, 100)
	eventually(t, "no part is held", func() bool { return s.try(`held=$(mysql -Ne 'XA RECOVER') && [ -z "$held" ]`) == nil })
	old.stop()
	want, logs := old.total(t), old.logs(t)
	point := logs[len(logs)-1]
	moment := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(moment) + 50*time.Millisecond)
	s.run(`mysql -e 'DELETE FROM bookings; FLUSH BINARY LOGS; INSERT INTO bookings VALUES (1)' customs`)
	s.run("mkdir ../logs && cp " + old.server.DataDir() + "/binlog.0* ../logs && mv base.sql ../logs")
	s.run(`mysql -e 'FLUSH BINARY LOGS'`) // so the last copy lacks its end
	s.run("cp " + old.server.DataDir() + "/" + old.logs(t)[len(logs)+1].name + " ../later")
	old.server.Kill()

	// A broken replay fails after the lock's time-out, which is otherwise 50 seconds.
	restored := &book{name: "customs", kind: localdb.MySQL, programs: programs}
	restored.create(s, "innodb_lock_wait_timeout=5")
	s.save("replay.sh", s.blocks[4].text)
	replay := func(damage, settings string) error {
		s.run("rm -f ./* && cp ../logs/* . && mysql -e 'DROP DATABASE IF EXISTS customs' && " + damage)
		return s.try(settings + " ../replay.sh")
	}
	atPosition := func(log string, position int) string {
		return fmt.Sprintf("stop=--stop-position=%d last=%s", position, log)
	}
	atTime := func(at time.Time) string { return "stop='--stop-datetime=" + at.Format(time.DateTime) + "'" }
	toPosition, toTime := atPosition(point.name, point.size), atTime(moment)
	middle := logs[len(logs)-2].name

	for what, c := range map[string]struct{ damage, settings string }{
		"no point":                         {":", "stop="},
		"a position with no log":           {":", atPosition("", point.size)},
		"a position inside an event":       {":", atPosition(point.name, point.size+1)},
		"a position past its log's end":    {":", atPosition(point.name, 1<<30)},
		"a position before the dump":       {":", atPosition(logs[len(logs)-3].name, 4)},
		"a time before the dump":           {":", atTime(moment.Add(-time.Hour))},
		"a time after the logs":            {"rm " + point.name + " $(ls binlog.* | tail -n 1)", toTime},
		"a missing log":                    {"rm " + middle, toPosition},
		"a missing log before a time":      {"rm " + middle, toTime},
		"a log that was copied while open": {fmt.Sprintf("cp ../later binlog.%06d", len(logs)+2), atTime(moment.Add(time.Hour))},
		"a log that was cut short":         {"truncate -s -5 " + middle, toPosition},
		"a dump with no position":          {"sed -i '/^-- CHANGE /d' base.sql", toPosition},
		"a dump of MariaDB":                {"sed -i '/^-- Server version/s/$/-MariaDB/' base.sql", toPosition},
		"a dump that was cut short":        {"sed -i '/^UNLOCK TABLES/q' base.sql", toPosition},
	} {
		if err := replay(c.damage, c.settings); err == nil {
			t.Errorf("with %s, the script exited with 0", what)
		} else if s.try("mysql -e 'DO 1' customs") == nil {
			t.Errorf("with %s, the script loaded the dump before it failed: %v", what, err)
		}
	}
	for settings, want := range map[string]total{toPosition: want, toTime: want, atTime(moment.Add(time.Hour)): {1, 1, 1}} {
		check(t, replay(":", settings))
		if got := restored.total(t); got != want {
			t.Errorf("with %s, the restored books have %+v, and not %+v", settings, got, want)
		}
	}
}

// bookAtOnce has eight callers make that many bookings between them, with and without steps.
func (s *site) bookAtOnce(next *atomic.Int64, bookings int64) {
	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Minute)
	defer cancel()
	var callers sync.WaitGroup
	var confirmed atomic.Int64
	for caller := range 8 {
		callers.Go(func() {
			for confirmed.Load() < bookings && ctx.Err() == nil {
				var err error
				if booking := fmt.Append(nil, next.Add(1)); caller%2 == 0 {
					_, err = s.client.Exec(ctx, []keelwright.Op{{Service: "customs", Payload: booking}})
				} else {
					_, err = s.client.Run(ctx, func(ctx context.Context) error {
						_, err := keelwright.Step(ctx, "customs", booking)
						return err
					})
				}
				if err == nil {
					confirmed.Add(1)
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	callers.Wait()
	check(s.T, ctx.Err())
}

type binaryLog struct {
	name string
	size int
}

func (b *book) logs(t *testing.T) (logs []binaryLog) {
	rows, err := b.db.Query(`SHOW BINARY LOGS`)
	check(t, err)
	for rows.Next() {
		var log binaryLog
		check(t, rows.Scan(&log.name, &log.size, new(any)))
		logs = append(logs, log)
	}
	check(t, rows.Err())
	return logs
}
