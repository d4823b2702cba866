package sqlwork

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
)

// Probes takes a statement that is about to run on one of the application's own connections. If that may change the
// session, it returns queries that show the settings concerned. Each has one value.
type Probes func(statement string, args []driver.NamedValue) (queries []string)

var errPoolSetting = errors.New("this connection's session has a setting that was made outside the Keelwright transaction, " +
	"and the transaction's work runs on another connection, which lacks it: put the setting in the connection string, or make it inside the transaction")

// noteSettings remembers what a plain connection's settings were before a statement changed them.
func (c *conn) noteSettings(ctx context.Context, statement string, args []driver.NamedValue) error {
	for _, probe := range c.connector.probes(statement, args) {
		if _, known := c.original[probe]; known {
			continue
		}
		value, err := c.read(ctx, probe)
		if err != nil {
			return err
		}
		if c.original == nil {
			c.original = map[string]string{}
		}
		c.original[probe] = value
	}
	return nil
}

// checkSettings comes before a joined statement. In a database of its own that would have run on the plain connection,
// so it is refused unless the settings there have been put back.
func (c *conn) checkSettings(ctx context.Context) error {
	for probe, original := range c.original {
		switch value, err := c.read(ctx, probe); {
		case err != nil:
			return err
		case value != original:
			return errPoolSetting
		}
	}
	clear(c.original)
	return nil
}

func (c *conn) read(ctx context.Context, query string) (string, error) {
	rows, err := c.plain.QueryContext(ctx, query, nil)
	if err != nil {
		return "", err
	}
	row := make([]driver.Value, 1)
	err = rows.Next(row)
	return fmt.Sprintf("%s", row[0]), errors.Join(err, rows.Close())
}
