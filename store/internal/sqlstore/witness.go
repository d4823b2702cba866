// Safety: a mistake in this file can give a wrong answer.

package sqlstore

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright"
)

// The acceptors know a store by its floors. A dump can have those and leave out another table's rows, and a key or a
// ticket that had been used would then be free. So each such table has a witness, which is a row that never goes. Once
// they are all there, a floor at epoch 0 says so. Tables without that floor are new, or an earlier release's.
//
// A table from an older dump has its witness too. So each also has a [Counter].

// A Witness is a table's row of that kind.
type Witness struct {
	Table   string
	Where   string // a condition that finds it
	Row     string // what follows the table's name in an INSERT
	Counter Counter
}

var (
	// witnessedSeries is the key of that floor.
	witnessedSeries = []byte("complete")

	// No hash will be either key, and no floor passes the part.
	witnessKey  = []byte("keelwright: this table is whole.")
	witnessPart = Key(keelwright.Part{Tx: keelwright.ID{0: 0xff, 0xff}, Service: "keelwright: whole"})
)

// ClaimWitness is that of the claims. Its stamp is neither due nor waiting for a date. It has a value,
// since a move takes an empty claim for a key, and gives the target's copy a stamp that expires.
func (s ProbeSyntax) ClaimWitness() Witness {
	k := fmt.Sprintf(s.bytes, witnessKey)
	return Witness{"keelwright_claim", `k = ` + k, fmt.Sprintf(`(k, value, stamp) VALUES (%s, 'whole', %d)`, k, int64(1<<63-1)),
		Counter{Column: "value", Prefix: "whole"}}
}

// Witnesses returns those of a store whose parts are the server's prepared transactions.
func (s ProbeSyntax) Witnesses() []Witness {
	part := func(more string) string { return fmt.Sprintf(s.bytes, string(witnessPart)+more) }
	inFence, inRegister := Counter{Column: "roster"}, Counter{Column: "accepted"}
	if s == PostgresProbe { // whose fence has only a key to hold one, and an earlier release looks for the witness by that
		inFence = Counter{Column: "part", Prefix: string(witnessPart), where: `part > ` + part("") + ` AND part < ` + part("~"),
			row: `(part, vetoed) VALUES (` + part(noCount) + `, TRUE)`}
		inRegister = Counter{Column: "roster"}
	}
	return []Witness{
		s.ClaimWitness(),
		{"keelwright_fence", `part = ` + part(""), `(part, vetoed) VALUES (` + part("") + `, TRUE)`, inFence},
		{"keelwright_register", `part = ` + part(""), `(part, promised, accepted) VALUES (` + part("") + `, '', '')`, inRegister},
	}
}

// CheckWitnesses refuses tables that have lost one or are not of one moment, and adds witnesses to tables that never had them. The probe's
// query is also given statements that select nothing. After [ErrMaintenance] the store goes on, and its next call of Identity looks again.
func (a *Anchor) CheckWitnesses(p Probe, witnesses ...Witness) error {
	series := fmt.Sprintf(p.Syntax.bytes, witnessedSeries)
	var tests, tables string
	for _, w := range witnesses {
		tests, tables = tests+hasRow(p.table(w.Table), w.Where)+", ", tables+w.Table
	}
	// The floor says which tables it means, since floors are copied when a service changes to another kind of store.
	digest := sha256.Sum256([]byte(tables))
	below := fmt.Sprintf(p.Syntax.bytes, IdentityRow(binary.BigEndian.Uint64(digest[:])))
	tests += hasRow(p.Floors, `series = `+series+` AND below = `+below)
	found, counts, err := p.readCounts(`CONCAT(`+tests+`)`, witnesses)
	if err != nil {
		return err
	}
	refuse := func(what string) error {
		return fmt.Errorf("%w: %s. Work that has committed could run again, so restore all of the store's tables from one backup. If those rows "+
			"are gone for good and you accept that, run DELETE FROM %s WHERE series = %s", keelwright.ErrWrongStore, what, p.Floors, series)
	}
	hadAll := strings.HasSuffix(found, "y")
	var missing []string
	for i, w := range witnesses {
		if found[i] == 'y' {
			continue
		} else if hadAll {
			return refuse(w.Table + " has lost its rows and the other tables have not, as when a dump leaves it out")
		}
		missing = append(missing, p.table(w.Table)+" "+w.Row)
	}
	if behind := counts.behind(); hadAll && len(behind) > 0 {
		return refuse("the rows of " + strings.Join(behind, " and ") + " are from an earlier time than those of the other tables")
	}
	if missing = slices.Concat(missing, counts.missingRows()); len(missing) > 0 {
		for _, row := range missing {
			if _, err := p.Query(fmt.Sprintf(p.Syntax.insert, row)); err != nil {
				return fmt.Errorf("adding a row that shows a table to be whole: %w", err)
			}
		}
		if found, counts, err = p.readCounts(`CONCAT(`+tests+`)`, witnesses); err != nil {
			return err
		}
		if hadAll = strings.HasSuffix(found, "y"); hadAll && len(counts.behind()) > 0 {
			return nil // the next check refuses them, so they must stay as they are
		}
	}
	// A start waits for no write that it can do without.
	if a.identity.Load() != 0 || len(counts.behind()) > 0 {
		err = p.raise(counts)
	}
	if !hadAll && err == nil {
		_, err = p.Query(fmt.Sprintf(`INSERT INTO %s VALUES (%s, %s) %s below = %[3]s`, p.Floors, series, below, p.Syntax.orSet))
	}
	return err
}

// table adds the floors' schema, if they have one.
func (p Probe) table(name string) string {
	return strings.TrimSuffix(p.Floors, "keelwright_floor") + name
}

func hasRow(table, condition string) string {
	return `CASE WHEN EXISTS (SELECT 1 FROM ` + table + ` WHERE ` + condition + `) THEN 'y' ELSE 'n' END`
}
