package sdk

import "context"

// The root package sets these, until its engine has left it.
var (
	ClientOf      func(client any) *Conn
	ParticipantOf func(service any) *Participant
	RoutesOf      func(scope any) *Routes
	Sending       func(ctx context.Context, scope any, service string, hurry func()) (_ context.Context, ended func())
)
