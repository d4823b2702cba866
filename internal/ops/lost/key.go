// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

const (
	// A key that a try has reserved, or whose slot is moving, is asked about again for as long as a try may last.
	reservedWait, reservedPoll = steps.Lease, 100 * time.Millisecond

	storesAtOnce = 32
)

// A KeyState is what became of a key at one service.
type KeyState string

// The states.
const (
	Committed KeyState = "committed"
	Free      KeyState = "free"     // no try has committed within the retention, and none that was submitted can
	Reserved  KeyState = "reserved" // a try has it now
	Unknown   KeyState = "unknown"
)

// A KeyReport is that for one service, with all its shards. It never has a result.
type KeyReport struct {
	Service  string        `json:"service"`
	State    KeyState      `json:"state"`
	ID       keelwright.ID `json:"id,omitzero"`
	Client   string        `json:"client,omitempty"`
	Services []string      `json:"services,omitempty"`
	Lost     bool          `json:"lost,omitempty"`  // with the service's part, in a restore
	Error    string        `json:"error,omitempty"` // if it is unknown
}

// FindKey asks some stores about a key, and returns a report for each of their services.
func (o *Operator) FindKey(ctx context.Context, stores []string, key string) []KeyReport {
	shards := map[string][]string{}
	for _, store := range stores {
		shards[shard.Service(store)] = append(shards[shard.Service(store)], store)
	}
	reports := make([]KeyReport, len(shards))
	var g errgroup.Group
	g.SetLimit(storesAtOnce)
	for i, service := range slices.Sorted(maps.Keys(shards)) {
		g.Go(func() error {
			for began, again := time.Now(), true; again; {
				reports[i], again = o.findKeyAt(ctx, service, shards[service], key)
				if again = again && time.Since(began) < reservedWait && ctx.Err() == nil; again {
					time.Sleep(reservedPoll)
				}
			}
			return nil
		})
	}
	_ = g.Wait() // each report has its own error
	return reports
}

// findKeyAt calls a key free only on the word of the shard that owns it.
func (o *Operator) findKeyAt(ctx context.Context, service string, stores []string, key string) (r KeyReport, passing bool) {
	r, passing = KeyReport{Service: service, State: Unknown, Error: "no shard that is running owns the key now"}, true
	for _, store := range stores {
		a, err := o.ask(ctx, store, loss.Question{Verb: loss.FindKey, Key: []byte(key)})
		switch k := a.Key; {
		case err != nil && r.State == Unknown:
			r.Error, passing = err.Error(), false
		case err != nil, k == nil, k.Elsewhere:
		case k.Committed:
			if r = (KeyReport{Service: service, State: Committed, ID: k.ID, Client: k.Client, Services: k.Services}); k.Services != nil {
				return r, false
			}
			passing = false
		case r.State == Committed:
		case k.Reserved:
			r = KeyReport{Service: service, State: Reserved}
		case k.Restored != nil:
			r, passing = o.findCopy(ctx, service, key), false
			for i := 0; i < len(k.Restored) && r.State == Free; i++ {
				if err := o.checkKeysListed(ctx, k.Restored[i]); err != nil {
					r.State, r.Error = Unknown, err.Error()
				}
			}
		default:
			r, passing = KeyReport{Service: service, State: Free}, false
		}
	}
	return r, passing
}

// checkKeysListed fails unless a restored store's list has every key that it has lost.
func (o *Operator) checkKeysListed(ctx context.Context, store string) error {
	if a, err := o.ask(ctx, store, loss.Question{Verb: loss.Describe}); err != nil {
		return err
	} else if !a.Restore.Closed || a.Restore.GaveUp {
		return fmt.Errorf("it has been restored, and only a complete list from `keelwright lost %s` shows that it has not lost the key", store)
	}
	for page := 0; ; page++ {
		if a, err := o.ask(ctx, store, loss.Question{Verb: loss.Read, Page: page, NoStates: true}); err != nil || len(a.Parts) == 0 {
			return err
		} else if slices.ContainsFunc(a.Parts, func(p loss.Part) bool { return p.Client == "" }) {
			return errors.New("it has been restored, and has lost some commits whose keys no acceptor knew")
		} else if slices.ContainsFunc(a.Parts, func(p loss.Part) bool { return p.Client == shard.Mover }) {
			return errors.New("it has been restored to before a move of slots, and no list has the keys that came with those")
		}
	}
}

// findCopy asks every store about a key that a restored one calls free.
func (o *Operator) findCopy(ctx context.Context, service, key string) KeyReport {
	r := KeyReport{Service: service, State: Free}
	stores, _ := o.Stores("")
	for _, store := range stores {
		if a, err := o.ask(ctx, store, loss.Question{Verb: loss.FindCopyOf, Key: []byte(key), KeyService: service}); err != nil {
			r.State, r.Error = Unknown, fmt.Sprintf("it has been restored, and another store may have a copy of the key: %v", err)
		} else if a.Key != nil && a.Key.Committed {
			return KeyReport{Service: service, State: Committed, ID: a.Key.ID, Client: a.Key.Client, Lost: true}
		}
	}
	return r
}
