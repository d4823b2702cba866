// Safety: a mistake in this file can give a wrong answer.

package sqlstore

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
)

// The acceptors know a store by its floors. A dump can have those and leave out another table's rows, and a key or a
// ticket that had been used would then be free. So each such table has a witness, which is a row that never goes. Once
// they are all there, a floor at epoch 0 says so. Tables without that floor are new, or an earlier release's.

// A Witness is a table's row of that kind.
type Witness struct {
	Table string
	Where string // a condition that finds it
	Row   string // what follows the table's name in an INSERT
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
	return Witness{"keelwright_claim", `k = ` + k, fmt.Sprintf(`(k, value, stamp) VALUES (%s, 'whole', %d)`, k, int64(1<<63-1))}
}

// Witnesses returns those of a store whose parts are the server's prepared transactions.
func (s ProbeSyntax) Witnesses() []Witness {
	part := fmt.Sprintf(s.bytes, witnessPart)
	return []Witness{
		s.ClaimWitness(),
		{"keelwright_fence", `part = ` + part, `(part, vetoed) VALUES (` + part + `, TRUE)`},
		{"keelwright_register", `part = ` + part, `(part, promised, accepted) VALUES (` + part + `, '', '')`},
	}
}

// CheckWitnesses refuses tables that have lost one, and adds them to tables that never had them. The probe's query is also
// given statements that select nothing. After [ErrMaintenance] the store goes on, and its next call of Identity looks again.
func (p Probe) CheckWitnesses(witnesses ...Witness) error {
	schema, series := strings.TrimSuffix(p.Floors, "keelwright_floor"), fmt.Sprintf(p.Syntax.bytes, witnessedSeries)
	var tests, tables string
	for _, w := range witnesses {
		tests, tables = tests+hasRow(schema+w.Table, w.Where)+", ", tables+w.Table
	}
	// The floor says which tables it means, since floors are copied when a service changes to another kind of store.
	digest := sha256.Sum256([]byte(tables))
	below := fmt.Sprintf(p.Syntax.bytes, IdentityRow(binary.BigEndian.Uint64(digest[:])))
	found, err := p.Query(`SELECT CONCAT(` + tests + hasRow(p.Floors, `series = `+series+` AND below = `+below) + `) LIMIT 1`)
	if err != nil {
		return fmt.Errorf("looking whether the store's tables have their rows: %w", err)
	}
	hadAll := strings.HasSuffix(found, "y")
	for i, w := range witnesses {
		if found[i] == 'y' {
			continue
		} else if hadAll {
			return fmt.Errorf("%w: %s has lost its rows and the other tables have not, as when a dump leaves it out. Work that "+
				"has committed could run again, so restore all of the store's tables from one backup. If those rows are gone "+
				"for good and you accept that, run DELETE FROM %s WHERE series = %s", keelwright.ErrWrongStore, w.Table, p.Floors, series)
		}
		if _, err := p.Query(fmt.Sprintf(p.Syntax.insert, schema+w.Table+" "+w.Row)); err != nil {
			return fmt.Errorf("adding the row that shows %s to be whole: %w", w.Table, err)
		}
	}
	if !hadAll {
		_, err = p.Query(fmt.Sprintf(`INSERT INTO %s VALUES (%s, %s) %s below = %[3]s`, p.Floors, series, below, p.Syntax.orSet))
	}
	return err
}

func hasRow(table, condition string) string {
	return `CASE WHEN EXISTS (SELECT 1 FROM ` + table + ` WHERE ` + condition + `) THEN 'y' ELSE 'n' END`
}
