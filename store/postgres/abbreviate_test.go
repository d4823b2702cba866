package postgres_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// A crowd prepares parts of transactions with twelve services.
type crowd struct {
	*sqltest.Database
	t     *testing.T
	store keelwright.Store
	n     uint32
}

func newCrowd(t *testing.T) *crowd {
	db := dialect.Private(t)
	return &crowd{Database: db, t: t, store: db.Store()}
}

// hold also reports whether the part's roster is in its name.
func (c *crowd) hold(lastService string) (req keelwright.Request, fits bool, _ error) {
	c.n++
	submit := protocol.Submit{Ops: make([]protocol.Op, 12)}
	for i := range submit.Ops {
		submit.Ops[i] = protocol.Op{Service: fmt.Sprint("harborline:~terminal-", i), Payload: []byte{byte(c.n)}}
	}
	submit.Ops[11].Service = lastService
	req = sqltest.Request(c.n, fmt.Sprint(c.n))
	req.Roster = identity.TagOf("harborline").Sign(nil, submit.Roster())
	if err := c.store.Prepare(c.t.Context(), req); err != nil {
		return req, false, err
	}
	return req, c.Number(`SELECT count(*) FROM pg_prepared_xacts WHERE gid LIKE '%`+req.Tx.String()+`%' AND gid NOT LIKE '%:*'`) == 1, nil
}

// holdUntilItFits checks each part on the way.
func (c *crowd) holdUntilItFits(lastService string) {
	other := c.Store()
	sqltest.Eventually(c.t, "a roster fits in its part's name", func() bool {
		req, fits, err := c.hold(lastService)
		if err == nil {
			c.recover(other, req)
		}
		return fits
	})
}

func (c *crowd) recover(by keelwright.Store, req keelwright.Request) {
	c.t.Helper()
	record, err := by.Recover(c.t.Context(), req.Part, keelwright.Register{})
	if err != nil || !bytes.Equal(record.Roster, req.Roster) || !sqltest.Holds(c.t, by, req.Part) {
		c.t.Fatalf("Recover = %q, %v; want %q", record.Roster, err, req.Roster)
	}
	sqltest.Check(c.t, by.Commit(c.t.Context(), req.Part))
}

func (c *crowd) wantNoneToFit(lastService string) (held []keelwright.Request) {
	for range 30 {
		req, fits, err := c.hold(lastService)
		if held = append(held, req); fits || err != nil {
			c.t.Fatalf("a roster was abbreviated, or %v", err)
		}
	}
	return held
}

func TestRostersAreAbbreviatedOnlyOnceTheTablesAreMigrated(t *testing.T) {
	t.Parallel()
	c := newCrowd(t)
	c.Do(`UPDATE keelwright_format SET version = 4`)
	c.store = c.Store()
	held := c.wantNoneToFit("bank")
	c.Do(`UPDATE keelwright_format SET version = 5`)
	c.holdUntilItFits("bank")
	c.recover(c.Store(), held[0])
}

func TestAbbreviationsAreSavedAgainOnAServerThatLacksThem(t *testing.T) {
	db := dialect.Apart(t).Database(t)
	c := &crowd{Database: db, t: t, store: db.Store()}
	c.holdUntilItFits("bank")
	c.Do(`DELETE FROM keelwright_register`)
	c.Restart()
	c.holdUntilItFits("bank")
}

func TestTwoServicesWithOneCodeAreKeptApart(t *testing.T) {
	t.Parallel()
	var first, second string
	for n, seen := 0, map[[3]byte]string{}; first == ""; n++ {
		second = fmt.Sprint("bank", n)
		sum := sha256.Sum256([]byte(second))
		code := [3]byte{sum[0], sum[1], sum[2] >> 6}
		first, seen[code] = seen[code], second
	}
	c := newCrowd(t)
	c.holdUntilItFits(first)
	for _, req := range c.wantNoneToFit(second) {
		c.recover(c.store, req)
	}
}
