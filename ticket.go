package keelwright

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/ticket"
)

// ErrBadTicket is the answer to a call that cannot show that it belongs to a transaction.
var ErrBadTicket = errors.New("the call's Keelwright ticket is not accepted")

// Ticket returns the text that a call carries over another protocol, for [Service.Admit]. It is signed with
// this process's credential, and is good for one call of the named service within 30 seconds. The request
// is whatever both ends can see of the call, such as its method and path. Packages kwhttp and kwgrpc use this.
func (s *Scope) Ticket(service, request string) (string, error) {
	s.mu.Lock()
	closed := s.closed
	s.mu.Unlock()
	switch {
	case closed: // the call would seem to succeed, and its work could only be discarded
		return "", errScopeEnded
	case s.chain != nil:
		return s.chain.Sign(s.call.hosting.p.keyring, service, request)
	case s.client != nil:
		return ticket.Begin(s.info.Name, s.info.Priority, s.Info().First).Sign(s.client.keyring, service, request)
	}
	return "", errors.New("only the function of Run, or a handler that was called with a ticket, can call further services over HTTP or gRPC")
}

// Admit is [Service.Join] for a call that carries a ticket, which it checks. A call that it turns away
// has no effect on the transaction. A ticket that this process has admitted before gets [ErrReplayed].
func (s *Service) Admit(ctx context.Context, text, request string) (context.Context, *Call, error) {
	t, err := s.tickets.Check(s.keyring, text, request)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrBadTicket, err)
	}
	if !slices.Contains(s.hosting.services, t.Service) {
		return nil, nil, fmt.Errorf("%w: it is for the service %s, and this is not that", ErrBadTicket, t.Service)
	}
	if s.tickets.Used(t) {
		return nil, nil, ErrReplayed
	}
	ctx, call, err := s.Join(ctx, t.Service, WorkInfo{Name: t.Work, Client: t.Client, Priority: t.Priority, First: t.First}, t.Nonce)
	if err == nil { // a call that was turned away may come again with the same ticket
		s.tickets.NoteUsed(t, s.keyring.Now())
		call.scope.chain = t.Chain
	}
	return ctx, call, err
}
