// Package standbywatch lets package outbox, whose module has no driver, ask PostgreSQL's standbys as the stores do.
package standbywatch

import (
	"context"
	"errors"
)

// A Watch keeps connections to the standbys of one database. It is for one goroutine at a time.
type Watch interface {
	// Await takes a driver's connection to the primary that is in no transaction. It returns nil once
	// as many standbys as the primary waits for have synced all that the primary has.
	Await(ctx context.Context, primary any) error
	// Close disconnects from them.
	Close()
}

// ErrOtherDriver means that a [Watch] cannot learn from a connection how to make others.
var ErrOtherDriver = errors.New("the pool is not one of pgx")

// New is set by the PostgreSQL stores. It is nil in a program that imports neither.
var New func() Watch

// Trusted, in the table keelwright_standby, is the operator's word for standbys that no service can connect to, as in a managed database.
const Trusted = "trusted"
