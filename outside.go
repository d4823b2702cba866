package keelwright

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright/internal/sdk"
)

// Outside returns a context that is in no transaction, whatever ctx was in. Its statements and calls commit by
// themselves, and no abort undoes them. It keeps the deadline and the other values of ctx.
//
// The databases from OpenDB, and the clients of kwhttp and kwgrpc, refuse a context that says nothing either way,
// such as [context.Background]. So use Outside for migrations, background work, and the statements of middleware.
// The context of an ordinary request needs none, if its server has Keelwright's middleware.
func Outside(ctx context.Context) context.Context {
	return sdk.MarkOutside((*Scope)(nil).Attach(ctx))
}

// MayDoNothing lets the joined handler whose context this is answer with success, though it makes no statement
// and no further call. Without it such a call fails, since its work has most likely gone to a database or a client
// that Keelwright does not know. Outside a joined handler it does nothing.
func MayDoNothing(ctx context.Context) {
	if s := From(ctx); s != nil {
		s.used.Store(true)
	}
}

var errNested = fmt.Errorf("%w: the context is in a transaction already, and this one would commit by itself: "+
	"make the calls with that context, or give separate work keelwright.Outside(ctx)", ErrInvalid)

// CheckNotNested returns an error if a context works for a transaction, whose abort would not undo another. That one then fails.
func CheckNotNested(ctx context.Context) error {
	if s := From(ctx); s != nil {
		s.Fail(errNested)
		return errNested
	}
	return sdk.Unjoined(ctx)
}
