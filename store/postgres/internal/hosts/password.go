package hosts

import (
	"context"
	"fmt"
	"net"

	"github.com/jackc/pgx/v5/pgconn"
)

// RenewPassword has each connection ask for its password, so that a store outlasts a rotation. With no function to ask,
// it reads the connection string again, and so any password file. The driver must be given a copy of the
// configuration for each connection that may be made beside another, as it takes for itself in all but pgconn.
func RenewPassword(config *pgconn.Config, connString string, ask func(context.Context) (string, error)) {
	config.AfterNetConnect = func(ctx context.Context, own *pgconn.Config, conn net.Conn) (net.Conn, error) {
		if ask != nil {
			password, err := ask(ctx)
			if err != nil {
				return nil, fmt.Errorf("asking for the database's password: %w", err)
			}
			own.Password = password
		} else if now, err := pgconn.ParseConfig(connString); err == nil && now.Password != "" {
			own.Password = now.Password // a file that is being replaced leaves the first one, which may still be good
		}
		return conn, nil
	}
}
