// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"context"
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
		case err != nil && r.State != Committed && loss.IsRepair(key): // which any shard may have
			return KeyReport{Service: service, State: Unknown, Error: err.Error()}, false
		case err != nil && r.State == Unknown:
			r.Error, passing = err.Error(), false
		case err != nil, k == nil, k.Elsewhere:
		case k.Committed:
			if r = (KeyReport{Service: service, State: Committed, ID: k.ID, Client: k.Client, Services: k.Services}); k.Services != nil {
				return r, false
			}
			passing = false
		case r.State == Committed, r.State == Reserved:
		case k.Reserved:
			r = KeyReport{Service: service, State: Reserved}
		case k.Restored != nil:
			r, passing = o.findFate(ctx, service, key, k), false
		default:
			r, passing = KeyReport{Service: service, State: Free}, false
		}
	}
	return r, passing
}

// findFate follows an owner's word that it lacks a key, and that some restores may have lost it. Only their own lists can show
// that it is free. Other stores' copies can only show that it is lost.
func (o *Operator) findFate(ctx context.Context, service, key string, owner *loss.Key) KeyReport {
	r := KeyReport{Service: service, State: Free}
	if owner.Emptied {
		r.State, r.Error = Unknown, "it has been restored to before a move of slots, and no list has the keys that came with those"
	}
	all, _ := o.Stores("")
	others := slices.DeleteFunc(all, func(store string) bool { return slices.Contains(owner.Restored, store) })
	for i, store := range slices.Concat(owner.Restored, others) {
		restored := i < len(owner.Restored)
		k, err := o.askFate(ctx, store, loss.Question{Key: []byte(key), KeyService: service})
		lost := KeyReport{Service: service, State: Committed, ID: k.ID, Client: k.Client, Lost: true}
		if k.Fate == steps.Lost || k.Fate == steps.Mended || k.Committed && o.isLost(ctx, owner, k.ID) {
			return lost
		} else if !restored || k.Fate == steps.Free || r.State == Unknown {
			continue
		} else if err == nil {
			err = fmt.Errorf("it has been restored, and only a complete list from `keelwright lost %s`, with the key of each part, shows that it has not lost the key", store)
		}
		r.State, r.Error = Unknown, err.Error()
	}
	return r
}

// isLost asks the restored stores about the commit that a copy names, since a copy can outlast its key.
func (o *Operator) isLost(ctx context.Context, owner *loss.Key, id keelwright.ID) bool {
	return owner.Emptied || slices.ContainsFunc(owner.Restored, func(store string) bool {
		k, _ := o.askFate(ctx, store, loss.Question{IDs: []keelwright.ID{id}})
		return k.Fate == steps.Lost || k.Fate == steps.Mended
	})
}

func (o *Operator) askFate(ctx context.Context, store string, q loss.Question) (loss.Key, error) {
	q.Verb = loss.FindCopyOf
	a, err := o.ask(ctx, store, q)
	if err != nil || a.Key == nil {
		return loss.Key{}, err
	}
	return *a.Key, nil
}
