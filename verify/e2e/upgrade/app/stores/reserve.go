//go:build !early

package stores

import (
	"context"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func openReserve(ctx context.Context, place string, report Report) (Store, error) {
	rows := &reserve.Rows{Table: "orders", Columns: []string{"ref", "token"}}
	stock := &reserve.Counter{Table: "stock", Column: "free", Key: []string{"id"}}
	return reserve.Open(ctx, place, func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		return report.Handle(req, func(ref, token string) error {
			hold.Take(stock, 1, 1)
			hold.Insert(rows, ref, token)
			return nil
		})
	}, rows, stock)
}
