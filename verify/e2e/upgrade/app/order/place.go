//go:build !early

package order

import (
	"context"

	"github.com/keelwright/keelwright"
)

// Place makes one call for the order, with its key.
func (o Order) Place(ctx context.Context, client *keelwright.Client) (keelwright.Result, error) {
	key, ops := keelwright.Key(o.KeptAt, o.Ref), o.Ops(Services)
	if !o.InSteps {
		return client.Exec(ctx, ops, key)
	}
	return client.Run(ctx, func(ctx context.Context) error {
		for _, op := range ops {
			if _, err := keelwright.Step(ctx, op.Service, op.Payload); err != nil {
				return err
			}
		}
		return nil
	}, key)
}

// An Answer is what a client was told of one call.
type Answer struct {
	Result   keelwright.Result
	Error    string
	Declined bool
	Told     map[keelwright.ID]keelwright.Outcome // for each try that had an outcome
}
