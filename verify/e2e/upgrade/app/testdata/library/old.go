//go:build old

package main

import (
	"context"

	"github.com/keelwright/keelwright/internal/agent/reference"
)

func open(ctx context.Context, socket, _ string, handler reference.Handler) {
	reference.Open(ctx, socket, handler)
}

func run(s *reference.Scope, statement string) error {
	conn, err := s.Database(context.Background())
	if err == nil {
		_, err = conn.Exec(context.Background(), statement)
	}
	return err
}
