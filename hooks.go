package keelwright

import (
	"context"

	"github.com/keelwright/keelwright/internal/sdk"
)

func init() {
	sdk.ClientOf = func(client any) *sdk.Conn { return &client.(*Client).conn }
	sdk.ParticipantOf = func(service any) *sdk.Participant { return service.(*Service).participant }
	sdk.RoutesOf = func(scope any) *sdk.Routes { return scope.(*Scope).Routes() }
	sdk.Sending = func(ctx context.Context, scope any, service string, hurry func()) (context.Context, func()) {
		return scope.(*Scope).Sending(ctx, service, hurry)
	}
}
