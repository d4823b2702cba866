package mysql

import (
	"errors"
	"fmt"
	"slices"
)

// A release is a server's version: its series, and the patch within that.
type release [3]int

// parseRelease takes the result of VERSION().
func parseRelease(version string) (r release) {
	_, _ = fmt.Sscanf(version, "%d.%d.%d", &r[0], &r[1], &r[2]) // what is missing stays 0, which is too old
	return r
}

func (r release) isBefore(other release) bool { return slices.Compare(r[:], other[:]) < 0 }

// series leaves the patch out.
func (r release) series() release { return release{r[0], r[1]} }

// showBinaryLog is a statement of MySQL's, which 8.2 renamed.
func (r release) showBinaryLog() string {
	if r.isBefore(release{8, 2}) {
		return `SHOW MASTER STATUS`
	}
	return `SHOW BINARY LOG STATUS`
}

// checkRelease returns why no new work is taken on a server's release, or nil. Each series has had faults of its own in
// XA, and defaults that the store had to learn of. An operator accepts a later MySQL in the same way as [errCrashRisk].
func (r *surveyor) checkRelease() error {
	f, found := r.flavor, parseRelease(r.session.version)
	isLater := f.newest.isBefore(found.series())
	if !isLater && !found.isBefore(f.oldest) {
		return nil
	}
	problem := fmt.Sprintf("no new work is taken, since the server is version %s, on which the store has not been tested: use %s or %s",
		r.session.version, mariaDB.tested(), mySQL.tested())
	if !isLater || f != mySQL {
		return errors.New(problem)
	}
	accepted := fmt.Sprintf("keelwright_mysql_%d_%d_accepted", found[0], found[1])
	if r.hasDatabase(accepted) {
		return nil
	}
	return needs(problem+", or a later Keelwright, or accept the risk", "CREATE DATABASE IF NOT EXISTS "+accepted+";")
}

func (r *surveyor) hasDatabase(name string) bool {
	return r.succeeds(`SELECT 1 FROM information_schema.schemata WHERE schema_name = '` + name + `'`)
}

// tested names the releases that the store accepts.
func (f *flavor) tested() string {
	if f.oldest == f.newest {
		return fmt.Sprintf("%s %d.%d", f.name, f.oldest[0], f.oldest[1])
	}
	return fmt.Sprintf("%s %d.%d.%d to %d.%d", f.name, f.oldest[0], f.oldest[1], f.oldest[2], f.newest[0], f.newest[1])
}
