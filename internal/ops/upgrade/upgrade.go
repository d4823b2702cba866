// Package upgrade brings the tables of a SQL store from before 28b0bb78 to that commit's formats, which every later build opens.
// Its SQL is fixed for good, and does not follow the stores' own.
//
// The earlier builds had short ids, and their acceptors cannot be upgraded, so the store goes on with a new cluster.
// Its fence, floors and registers are about the old cluster's transactions, and are emptied. Its claims stay. Each one's value
// is given [protocol.ShortIDPrefix], in the transaction that sets the version, so that happens exactly once.
package upgrade

import (
	"context"
	"database/sql"
	"fmt"
)

// The formats of 28b0bb78. The reservation store numbers its own from 101, and had reached 104 at df0bf7a.
const (
	twoPhaseFormat = 4
	reserveFormat  = 105
)

func readFormat(ctx context.Context, tx *sql.Tx) (version int, err error) {
	// The lock keeps two runs from both finding the earlier version.
	err = tx.QueryRowContext(ctx, `SELECT version FROM keelwright_format ORDER BY version DESC LIMIT 1 FOR UPDATE`).Scan(&version)
	if err != nil {
		return 0, fmt.Errorf("reading the store's version (give the connection string that its service uses): %w", err)
	}
	return version, nil
}

func checkDrained(held int) error {
	if held == 0 {
		return nil
	}
	return fmt.Errorf("the store is not drained (parts held: %d), and nothing was changed: "+
		"run its service on the earlier build and cluster, with no clients, until they are finished", held)
}
