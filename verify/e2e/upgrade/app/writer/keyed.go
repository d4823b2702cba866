//go:build !early

package main

import (
	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

func setResult(req keelwright.Request, token []byte) error {
	_ = req.SetResult(token) // a part that is prepared without the cluster has nowhere to put one
	return nil
}

func place(client *keelwright.Client, o *order.Order, services []string) (keelwright.ID, error) {
	order.Services = services
	result, err := o.Place(ctx, client)
	return result.ID, err
}
