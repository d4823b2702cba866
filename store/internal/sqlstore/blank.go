package sqlstore

import (
	"errors"
	"fmt"
	"regexp"
)

// A Row is the answer to a query, from either driver.
type Row = interface{ Scan(...any) error }

var createsTable = regexp.MustCompile(`CREATE (?:UNLOGGED )?TABLE (?:IF NOT EXISTS )?(keelwright_\w+)`)

// TablesOf returns the names of the tables that some statements make.
func TablesOf(schema string) (names []string) {
	for _, match := range createsTable.FindAllStringSubmatch(schema, -1) {
		names = append(names, match[1])
	}
	return names
}

// CheckTables is [CheckFormat], unless the tables are blank.
func CheckTables(ask func(query string) Row, schema string, own int) (isBlank bool, err error) {
	if isBlank, err = IsBlank(ask, schema); isBlank || err != nil {
		return isBlank, err
	}
	return false, CheckFormat(ask(FormatQuery), own)
}

// IsBlank reports whether the store's tables have no rows, as when they come from a dump of the schema, or a test has
// emptied them. They are then a new store's. That hides no loss: the store's identity is a row too, and the acceptors
// refuse a new store under a name that they have served. It takes the statements that make the tables.
func IsBlank(ask func(query string) Row, schema string) (bool, error) {
	const isVersioned = `EXISTS (SELECT 1 FROM keelwright_format)`
	var versioned, used bool
	if err := ask(`SELECT ` + isVersioned).Scan(&versioned); err != nil || versioned {
		return false, err
	}
	hasRows := "FALSE"
	for _, name := range TablesOf(schema) {
		if name != "keelwright_clock" { // another replica may be filling that
			hasRows += ` OR EXISTS (SELECT 1 FROM ` + name + `)`
		}
	}
	switch err := ask(`SELECT `+isVersioned+`, `+hasRows).Scan(&versioned, &used); {
	case err != nil:
		return false, fmt.Errorf("keelwright_format has no row, and the store's other tables cannot all be read. "+
			"If this is a new database, drop them all: %w", err)
	case used && !versioned:
		return false, errors.New("keelwright_format has no row, although the store's other tables have some, so nothing was changed. " +
			"Restore all of them from one backup, or in a test's database empty them all")
	}
	return !versioned, nil
}
