//go:build !old

package main

import (
	"context"
	"log"

	"github.com/keelwright/keelwright/internal/agent/reference"
)

func open(ctx context.Context, socket, database string, handler reference.Handler) {
	pool, err := reference.NewPool(ctx, database)
	if err != nil {
		log.Fatal(err)
	}
	reference.Open(ctx, socket, pool, handler)
}

func run(s *reference.Scope, statement string) error {
	_, _, err := s.Conn().Query(statement)
	return err
}
