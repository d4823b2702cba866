// Package versions says which releases of PostgreSQL the two stores accept.
package versions

import "fmt"

// The tests run on these. Before 14 the server does not report that a handler has ended its transaction, and a
// new release may change the catalogs and the notices on which the stores' checks depend.
const oldest, newest = 14, 18

// Check takes a major version.
func Check(major int) error {
	switch {
	case major < oldest:
		return fmt.Errorf("PostgreSQL %d is too old: upgrade to %d or later", major, oldest)
	case major > newest:
		return fmt.Errorf("PostgreSQL %d is newer than any that this release was tested on: use %d to %d, or a later Keelwright", major, oldest, newest)
	}
	return nil
}
