//go:build early

package main

import (
	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

func setResult(keelwright.Request, []byte) error { return nil }

func place(client *keelwright.Client, o *order.Order, services []string) (keelwright.ID, error) {
	o.KeptAt, o.InSteps = "", false
	return client.Commit(ctx, o.Ops(services)...)
}
