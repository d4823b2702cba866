package service

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A store sees ballots as hexadecimal strings of a fixed width, whose order is that of the ballots:
//
//	promised  round(8) owner(16)
//	accepted  round(8) owner(16) outcome(1)
//
// Ballot 0 is the empty string.
const (
	promisedFormat = "%08x%016x"
	acceptedFormat = promisedFormat + "%1x"
)

func formatRegister(r protocol.Register) (text api.Register) {
	if !r.Promised.IsZero() {
		text.Promised = fmt.Sprintf(promisedFormat, r.Promised.Round, uint64(r.Promised.Owner))
	}
	if !r.Accepted.IsZero() {
		text.Accepted = fmt.Sprintf(acceptedFormat, r.Accepted.Round, uint64(r.Accepted.Owner), uint8(r.Outcome))
	}
	return text
}

func parseRegister(text api.Register) (r protocol.Register, ok bool) {
	// Whatever does not parse, as an empty string does not, is judged by writing the result out again.
	_, _ = fmt.Sscanf(text.Promised, promisedFormat, &r.Promised.Round, &r.Promised.Owner)
	_, _ = fmt.Sscanf(text.Accepted, acceptedFormat, &r.Accepted.Round, &r.Accepted.Owner, &r.Outcome)
	hasValue := r.Accepted.IsZero() || r.Outcome == protocol.Committed || r.Outcome == protocol.Aborted
	return r, hasValue && formatRegister(r) == text
}

// recoverPart calls [Store.Recover], and passes on no answer that breaks its contract.
func recoverPart(ctx context.Context, store api.Store, part protocol.Part, raise protocol.Register) (protocol.Record, error) {
	wanted := formatRegister(raise)
	r, err := store.Recover(ctx, publicPart(part), wanted)
	switch {
	case errors.Is(err, api.ErrForgotten):
		return protocol.Record{State: protocol.PartForgotten}, nil
	case err != nil:
		return protocol.Record{}, err
	case r.State == api.PartCommitted:
		return protocol.Record{State: protocol.PartCommitted}, nil
	case r.State == api.PartVetoed:
		return protocol.Record{State: protocol.PartVetoed}, nil
	case r.State != api.PartHeld:
		return protocol.Record{}, fmt.Errorf("its Recover returned the unknown state %d", r.State)
	}
	register, ok := parseRegister(r.Register)
	if !ok || r.Register.Promised < wanted.Promised || max(r.Register.Accepted, r.Register.Promised) < wanted.Accepted {
		return protocol.Record{}, fmt.Errorf("its Recover was given the register %q, and returned %q", wanted, r.Register)
	}
	if protocol.Roster(r.Roster).Services(part.ID) == nil {
		return protocol.Record{}, errors.New("its Recover did not return the roster that Prepare was given")
	}
	return protocol.Record{State: protocol.PartHeld, Roster: r.Roster, Register: register}, nil
}
