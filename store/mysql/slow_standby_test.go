package mysql_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// A service that is offered more than its standby can take should refuse the excess, and go on committing the rest.
func TestAServiceKeepsCommittingBesideASlowStandby(t *testing.T) {
	t.Parallel()
	t.Run("control: one at a time", func(t *testing.T) {
		t.Parallel()
		commit := besideASlowStandby(t)
		for range 5 {
			sqltest.Eventually(t, "a transaction commits", commit)
		}
	})
	t.Run("fifty a second", func(t *testing.T) {
		t.Parallel()
		knownbug.MayFail(t, "sql-5901")
		const perSecond, before, counted = 50, 4, 4 // the last two are seconds
		commit := besideASlowStandby(t)
		var load sync.WaitGroup
		var commits atomic.Int32
		pace := time.Tick(time.Second / perSecond)
		for n := range perSecond * (before + counted) {
			<-pace
			load.Go(func() {
				if commit() && n >= perSecond*before {
					commits.Add(1)
				}
			})
		}
		if load.Wait(); commits.Load() < counted {
			t.Errorf("%d transactions committed in the last %d s", commits.Load(), counted)
		}
	})
}

// besideASlowStandby returns a function that tries one transaction, on a row of its own. The standby takes 100 bytes of the log
// every 10 ms, which is about one event, as if its sync of each took that long.
func besideASlowStandby(t *testing.T) (commit func() bool) {
	pair, cluster := dialect.Pair(t), keelwrighttest.New(t)
	db := pair.Database(t)
	standby := pair.Promoted(db)
	sqltest.Eventually(t, "the standby has the database", func() bool { return standby.Ping() == nil })
	var slow atomic.Bool
	port := pacedLink(t, db.Number(`SELECT @@port`), &slow)
	standby.Do(say(`STOP SLAVE`), say(fmt.Sprint(`CHANGE `, either(`MASTER TO MASTER_USE_GTID = slave_pos,`, `REPLICATION SOURCE TO`), ` MASTER_PORT = `, port)), say(`START SLAVE`))
	cluster.Serve(open(t, db.DSN, count), "yard")
	t.Cleanup(func() { slow.Store(false) })

	client := cluster.Client()
	var serial atomic.Uint32
	commit = func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := client.Commit(ctx, keelwright.Op{Service: "yard", Payload: fmt.Append(nil, serial.Add(1))})
		return err == nil
	}
	sqltest.Eventually(t, "a transaction commits at full speed", commit)
	slow.Store(true)
	return commit
}

// pacedLink returns a port that leads to the primary's.
func pacedLink(t *testing.T, to int64, slow *atomic.Bool) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sqltest.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(standby net.Conn) {
		defer standby.Close()
		primary, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", to))
		if err != nil {
			return
		}
		defer primary.Close()
		go io.Copy(primary, standby)
		for ; err == nil; _, err = io.CopyN(standby, primary, 100) {
			if slow.Load() {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	go func() {
		for standby, err := listener.Accept(); err == nil; standby, err = listener.Accept() {
			go relay(standby)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}
