package sqltest

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// Parts times the store alone, with one caller and with sixteen, on a server with and without a
// synchronous standby. An operation is a part that commits, or a "no": a veto and then an abort.
func (d *Dialect) Parts(b *testing.B) {
	b.Run("alone", func(b *testing.B) {
		server, err := localdb.New(d.Kind)
		Check(b, err)
		defer server.Close()
		d.parts(b, server)
	})
	b.Run("standby", func(b *testing.B) {
		pair, err := localdb.NewPair(d.Kind)
		Check(b, err)
		defer pair.Close()
		d.parts(b, pair.Primary)
	})
}

func (d *Dialect) parts(b *testing.B, server *localdb.Server) {
	Check(b, server.CreateForService("bench"))
	db, err := server.Open("bench")
	Check(b, err)
	_, err = db.Exec(countsTable)
	Check(b, errors.Join(err, db.Close()))
	store, err := d.Open(b.Context(), server.AsService().DSN("bench"))
	Check(b, err)
	defer store.Close()

	commit := func(ctx context.Context, req keelwright.Request) error {
		return errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part))
	}
	veto := func(ctx context.Context, req keelwright.Request) error {
		_, err := store.Recover(ctx, req.Part, keelwright.Register{})
		return errors.Join(err, store.Abort(ctx, req.Part))
	}
	var serial atomic.Uint32
	for _, way := range []struct {
		name   string
		roster int
		run    func(context.Context, keelwright.Request) error
	}{{"commit", 70, commit}, {"long-roster", 200, commit}, {"no", 0, veto}} {
		for _, callers := range []int{1, 16} {
			b.Run(fmt.Sprint(way.name, "/", callers), func(b *testing.B) {
				last := serial.Load() + uint32(b.N)
				group, ctx := errgroup.WithContext(b.Context())
				for caller := range callers {
					group.Go(func() (err error) {
						for n := serial.Add(1); n <= last && err == nil; n = serial.Add(1) {
							err = way.run(ctx, withRoster(Request(n, fmt.Sprint(caller)), way.roster))
						}
						return err
					})
				}
				Check(b, group.Wait())
			})
		}
	}
}
