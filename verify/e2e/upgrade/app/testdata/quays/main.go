// Quays opens a reservation store, makes some calls at once, and fails if one does:
//
//	quays DSN [claim|replace|commit|abort PART...]
//
// A part claims the quay that has its number, or replaces the first quay. This is built at each commit.
package main

import (
	"context"
	"log"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

var (
	quays   = &reserve.Unique{Table: "quays", Key: []string{"id"}, Columns: []string{"owner"}}
	replace = &reserve.Custom{Name: "replace", Reserve: `SELECT replace_quay()`}
)

func handle(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
	if string(req.Payload) == "replace" {
		hold.Run(replace)
	} else {
		hold.Claim(quays, string(req.Tx[27:28]), "claimant")
	}
	return nil
}

func main() {
	ctx := context.Background()
	store, err := reserve.Open(ctx, os.Args[1], handle, quays, replace)
	if err != nil {
		log.Fatal(err)
	}
	var calls errgroup.Group
	for _, number := range os.Args[min(3, len(os.Args)):] {
		calls.Go(func() error {
			part := keelwright.Part{Tx: keelwright.ID{7: 1, 11: 5, 27: number[0]}, Service: "yard"}
			switch os.Args[2] {
			case "commit":
				return store.Commit(ctx, part)
			case "abort":
				return store.Abort(ctx, part)
			}
			return store.Prepare(ctx, keelwright.Request{Part: part, Payload: []byte(os.Args[2])})
		})
	}
	if err := calls.Wait(); err != nil {
		log.Fatal(err)
	}
}
