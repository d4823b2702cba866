package sdk

import (
	"context"
	"fmt"
)

// Some code runs for a transaction, with a context through which nothing can join it. Whatever that context
// wrote or called would outlive an abort. So it is marked, and the driver, the middleware and the client refuse it.

type unjoinedKey struct{}

// MarkUnjoined marks a context, with the error that says what to do instead.
func MarkUnjoined(ctx context.Context, err error) context.Context {
	return context.WithValue(ctx, unjoinedKey{}, err)
}

// Unjoined returns the error that a context was marked with, or nil. It means nothing once the context has joined.
func Unjoined(ctx context.Context) error {
	err, _ := ctx.Value(unjoinedKey{}).(error)
	return err
}

var errInPrepare = fmt.Errorf("%w: a store's own handler must use the transaction that it is given, since no abort would undo this", ErrInvalid)
