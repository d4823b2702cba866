package agent

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/pki"
)

// A Store is a [keelwright.Store] whose data is in an HTTP service. It keeps nothing itself:
// the fence has to change in the same local transaction as the data, so it is the service's.
type Store struct {
	*Service
	// Prepares and recoveries may wait for locks, so they must not be able to use up the
	// connections of the calls that release them.
	preparing, recovering, vetoing, confirming chan struct{}
	running                                    sync.Map // the parts whose /prepare has not been answered
}

// NewStore returns the store at an address that [NewService] accepts.
func NewStore(address string) (*Store, error) {
	service, err := NewService(address)
	if err != nil {
		return nil, err
	}
	return storeOf(service), nil
}

func storeOf(service *Service) *Store {
	return &Store{Service: service, preparing: make(chan struct{}, maxConnections/2), recovering: make(chan struct{}, maxConnections/4), vetoing: make(chan struct{}, maxConnections/16), confirming: make(chan struct{}, maxConnections/16)}
}

// The contract's messages. Numbers of 64 bits go as 16 hexadecimal digits, since JavaScript
// would round them and SQL has no unsigned type; so written, they also sort as text.
type (
	part struct {
		Tx      keelwright.ID `json:"tx"`
		Service string        `json:"service"`
	}
	epoch struct {
		Series string `json:"series"`
		Number uint32 `json:"epoch"`
	}
	// Every call about one part begins alike, so that a service can look it up in one place.
	datedPart struct {
		part
		epoch
	}
	prepare struct {
		datedPart
		Priority string `json:"priority"`
		Roster   []byte `json:"roster"`
		Payload  []byte `json:"payload"`
	}
	vote struct {
		Vote   string `json:"vote"`
		Reason string `json:"reason"`
	}
)

func hex64(n uint64) string { return fmt.Sprintf("%016x", n) }

func epochOf(e keelwright.Epoch) epoch { return epoch{hex64(e.Series), e.Number} }

func dated(p keelwright.Part) datedPart { return datedPart{part(p), epochOf(p.Tx.Epoch())} }

// Prepare implements [keelwright.Store].
//
// When the call fails the service may yet have prepared, so the store can vote no
// and hold the part. That is safe, since a no only asks for an abort, as a missed
// deadline does. The abort that follows releases the part or, if it came too early, Held finds it.
func (s *Store) Prepare(ctx context.Context, req keelwright.Request) error {
	select {
	case s.preparing <- struct{}{}:
		defer func() { <-s.preparing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Hanging up would not stop the service, and would let the abort overtake this call.
	ctx = context.WithoutCancel(ctx)
	s.running.Store(req.Part, nil)
	defer s.running.Delete(req.Part)
	roster, payload := append([]byte{}, req.Roster...), append([]byte{}, req.Payload...) // nil would go as null
	var v vote
	if err := s.Call(ctx, "/prepare", prepare{dated(req.Part), hex64(req.Priority), roster, payload}, &v); err != nil {
		return err
	}
	switch v.Vote {
	case "prepared":
		return nil
	case "declined":
		return keelwright.Decline("%s", v.Reason)
	case "conflict":
		return keelwright.ErrConflict
	case "forgotten":
		return keelwright.ErrForgotten
	case "vetoed":
		return keelwright.ErrVetoed
	}
	return fmt.Errorf("/prepare answered with the vote %.40q, which is not prepared, declined, conflict, forgotten or vetoed", v.Vote)
}

// Commit implements [keelwright.Store]. It insists on a state in the reply, so that a service
// cannot pass over a lost part in silence.
func (s *Store) Commit(ctx context.Context, p keelwright.Part) error {
	var reply struct {
		State string `json:"state"`
	}
	if err := s.Call(ctx, "/commit", dated(p), &reply); err != nil {
		return err
	}
	switch reply.State {
	case "committed", "forgotten":
		return nil
	case "lost":
		return keelwright.ErrLost
	}
	return fmt.Errorf("/commit answered with the state %.40q, which is not committed, forgotten or lost", reply.State)
}

// Abort implements [keelwright.Store].
func (s *Store) Abort(ctx context.Context, p keelwright.Part) error {
	return s.Call(ctx, "/abort", dated(p), nil)
}

// Held implements [keelwright.Store]. It is strict, because a reply mistaken for an empty list
// would let the acceptors forget an outcome that the service still needs.
func (s *Store) Held(ctx context.Context) ([]keelwright.Part, error) {
	var reply struct {
		Held []part `json:"held"`
	}
	if err := s.Call(ctx, "/held", struct{}{}, &reply); err != nil {
		return nil, err
	}
	if reply.Held == nil {
		return nil, errors.New(`/held answered without a list; if nothing is held, answer {"held": []}`)
	}
	held := make([]keelwright.Part, len(reply.Held))
	for i, p := range reply.Held {
		if p.Tx == (keelwright.ID{}) || pki.CheckServiceName(p.Service) != nil {
			return nil, errors.New(`/held listed a part without its "tx" and "service"`)
		}
		held[i] = keelwright.Part(p)
	}
	return held, nil
}

// Confirm implements [keelwright.Store].
func (s *Store) Confirm(ctx context.Context, p keelwright.Part) error {
	select {
	case s.confirming <- struct{}{}:
		defer func() { <-s.confirming }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var r record
	if err := s.Call(ctx, "/state", dated(p), &r); err != nil {
		return err
	}
	switch r.State {
	case "committed":
		return nil
	case "forgotten":
		return keelwright.ErrForgotten
	case "held":
		return keelwright.ErrConflict
	case "new", "vetoed":
		return keelwright.ErrLost
	}
	return fmt.Errorf("/state answered with the state %.40q, which is not new, held, committed, vetoed or forgotten", r.State)
}

// Forget implements [keelwright.Store].
func (s *Store) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	epochs := make([]epoch, len(floors))
	for i, floor := range floors {
		epochs[i] = epochOf(floor)
	}
	return s.Call(ctx, "/forget", map[string][]epoch{"floors": epochs}, nil)
}

// Identity implements [keelwright.Store].
func (s *Store) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	var reply struct {
		Identity string `json:"identity"`
	}
	if err := s.Call(ctx, "/identity", map[string]string{"fresh": hex64(fresh)}, &reply); err != nil {
		return 0, err
	}
	identity, err := strconv.ParseUint(reply.Identity, 16, 64)
	if err != nil {
		return 0, fmt.Errorf(`/identity answered with the identity %.40q, which is not a "fresh" that it was given`, reply.Identity)
	}
	return identity, nil
}

// Sync does nothing: the service answers a call only once it is durable.
func (s *Store) Sync(context.Context) error { return nil }
