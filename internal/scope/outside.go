package scope

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright/internal/api"
)

// Outside is described at the root package's.
func Outside(ctx context.Context) context.Context {
	return derive(ctx, func(st *state) {
		st.scope, st.place = nil, place{runs: st.place.runs, outside: true, date: date()}
	})
}

// MayDoNothing is described at the root package's.
func MayDoNothing(ctx context.Context) {
	if s := From(ctx); s != nil {
		s.used.Store(true)
	}
}

var errNested = fmt.Errorf("%w: the context is in a transaction already, and this one would commit by itself: "+
	"make the calls with that context, or give separate work keelwright.Outside(ctx)", api.ErrInvalid)

// CheckNotNested returns an error if a context works for a transaction, whose abort would not undo another. That one then fails.
func CheckNotNested(ctx context.Context) error {
	if s := From(ctx); s != nil {
		s.Fail(errNested)
		return errNested
	}
	return Unjoined(ctx)
}
