package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright"
)

type (
	register struct {
		Promised string `json:"promised"`
		Accepted string `json:"accepted"`
	}
	recovery struct {
		datedPart
		register
	}
	record struct {
		State  string `json:"state"`
		Roster []byte `json:"roster"`
		// They are pointers because a string that was left out must not pass for an empty one.
		Promised *string `json:"promised"`
		Accepted *string `json:"accepted"`
	}
)

// Recover implements [keelwright.Store].
func (s *Store) Recover(ctx context.Context, p keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if _, ok := s.running.Load(p); !ok {
		select {
		case s.recovering <- struct{}{}:
			defer func() { <-s.recovering }()
		case <-ctx.Done():
			return keelwright.Record{}, ctx.Err()
		}
		return s.recover(ctx, p, raise)
	}
	// A prepare that hangs may be all that a decision is waiting for, and a service can veto it unless
	// it has locked the part's record. If it has, the call ties up a connection, so few may try at once.
	ctx, cancel := context.WithTimeout(ctx, vetoTimeout)
	defer cancel()
	select {
	case s.vetoing <- struct{}{}:
		defer func() { <-s.vetoing }()
	case <-ctx.Done():
		return keelwright.Record{}, keelwright.ErrConflict
	}
	r, err := s.recover(ctx, p, raise)
	if err != nil && ctx.Err() != nil {
		return r, keelwright.ErrConflict
	}
	return r, err
}

// vetoTimeout bounds a /recover that overlaps a /prepare of the same part, and its wait for a turn.
const vetoTimeout = time.Second

func (s *Store) recover(ctx context.Context, p keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	var r record
	if err := s.Call(ctx, "/recover", recovery{dated(p), register(raise)}, &r); err != nil {
		return keelwright.Record{}, err
	}
	switch r.State {
	case "held":
		return r.held(raise)
	case "committed":
		return keelwright.Record{State: keelwright.PartCommitted}, nil
	case "vetoed":
		return keelwright.Record{State: keelwright.PartVetoed}, nil
	case "forgotten":
		return keelwright.Record{}, keelwright.ErrForgotten
	}
	return keelwright.Record{}, fmt.Errorf("/recover answered with the state %.40q, which is not held, committed, vetoed or forgotten", r.State)
}

// held checks as much of a held part's record as can be checked, since an outcome may rest on it.
func (r record) held(raise keelwright.Register) (keelwright.Record, error) {
	if r.Roster == nil || r.Promised == nil || r.Accepted == nil {
		return keelwright.Record{}, errors.New(`/recover answered "held" without all of "roster", "promised" and "accepted"`)
	}
	got := keelwright.Register{Promised: *r.Promised, Accepted: *r.Accepted}
	if got.Raise(raise) != got {
		return keelwright.Record{}, fmt.Errorf("/recover was asked to raise a register to %.40q, and answered with %.40q", raise, got)
	}
	return keelwright.Record{State: keelwright.PartHeld, Roster: r.Roster, Register: got}, nil
}
