// Package word lets tests and the lab play the operator who accepts a store's loss.
package word

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// In returns the setting that a refusal names. If it names none, the option does nothing.
func In(refusal error) keelwright.Option {
	var n uint64
	_, setting, _ := strings.Cut(fmt.Sprint(refusal), "KEELWRIGHT_STORE_GENERATION=")
	_, _ = fmt.Sscanf(setting, "%d", &n)
	return keelwright.WithStoreGeneration(n)
}

// For leaves in a store what a refusal would, with shards or without, and returns the setting for a generation. For 0 it does nothing. It panics on an error.
func For(profile string, store keelwright.Store, generation uint64) keelwright.Option {
	if generation == 0 {
		return keelwright.WithStoreGeneration(0)
	}
	w, ctx := identity.NewWord(generation, 1), context.Background()
	p, err := config.Load(profile)
	if err == nil {
		var marks []keelwright.Epoch
		for _, mark := range []protocol.Epoch{w.Mark(p.Cluster, p.Identity.Services), w.ShardsMark(p.Cluster, p.Identity.Services)} {
			marks = append(marks, keelwright.Epoch{Series: uint64(mark.Series), Number: mark.Number})
		}
		err = errors.Join(store.Forget(ctx, marks), store.Sync(ctx))
	}
	if err != nil {
		panic(err)
	}
	return keelwright.WithStoreGeneration(uint64(w))
}

// FreeKeys leaves in a store what `keelwright lost --free-keys` would, for this restore and any later one. It panics on an error.
func FreeKeys(store keelwright.Store, service string) {
	mark, ctx := identity.NamedMark(loss.FreedKeys+service, math.MaxUint32), context.Background()
	if err := errors.Join(store.Forget(ctx, []keelwright.Epoch{{Series: uint64(mark.Series), Number: mark.Number}}), store.Sync(ctx)); err != nil {
		panic(err)
	}
}
