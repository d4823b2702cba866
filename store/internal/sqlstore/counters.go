// Safety: a mistake in this file can give a wrong answer.

package sqlstore

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// A Counter is where a [Witness] keeps a number, which each check of a running store raises in all of its tables and in the
// floors, by one transaction. So any copy of one moment has equal numbers, and a table from an earlier copy has a lower one.
// A release that has no counters leaves them equal.
type Counter struct {
	Column string // of bytes
	Prefix string // comes before the number there

	suffix     string
	where, row string // if it has a row of its own, which begins with noCount
}

// A number has eight digits in base 36, so that the order of the bytes is that of the numbers. Anything else is 0.
const noCount = "00000000"

// countedSeries is the key of the floors' counter, which has the form of a floor at epoch 0.
var countedSeries = []byte("counting")

// A count is what one table's counter was found to be.
type count struct {
	Counter
	table  string
	hex    string // its bytes
	hasRow bool
	n      uint64
}

type counts []count

// readCounts gives an expression's value and the counts, of one moment.
func (p Probe) readCounts(expression string, witnesses []Witness) (value string, all counts, _ error) {
	series, zero := fmt.Sprintf(p.Syntax.bytes, countedSeries), "\x00\x00\x00\x00"
	all = counts{{table: p.Floors, Counter: Counter{Column: "below", suffix: zero, where: `series = ` + series,
		row: `VALUES (` + series + `, ` + fmt.Sprintf(p.Syntax.bytes, noCount+zero) + `)`}}}
	for _, w := range witnesses {
		w.Counter.where = cmp.Or(w.Counter.where, w.Where)
		all = append(all, count{Counter: w.Counter, table: p.table(w.Table)})
	}
	for _, c := range all { // replicas that start together can give a table a second row for its counter, which stays at 0
		expression += fmt.Sprintf(`, COALESCE((SELECT MAX(%s) FROM %s WHERE %s), '-')`, p.hexOf(c.Column), c.table, c.where)
	}
	found, err := p.Query(`SELECT CONCAT_WS(' ', ` + expression + `) LIMIT 1`)
	if err != nil {
		return "", nil, fmt.Errorf("looking whether the store's tables have their rows: %w", err)
	}
	values := strings.Split(found, " ")
	for i, found := range values[1:] {
		c := &all[i]
		bytes, err := hex.DecodeString(found)
		c.hex, c.hasRow = found, err == nil
		c.n, _ = strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(string(bytes), c.Prefix), c.suffix), 36, 64)
	}
	return values[0], all, nil
}

func (p Probe) hexOf(column string) string {
	return `COALESCE(` + fmt.Sprintf(p.Syntax.hex, column) + `, '')`
}

func (all counts) highest() (n uint64) {
	for _, c := range all {
		n = max(n, c.n)
	}
	return n
}

// behind returns the tables whose counts are not the highest.
func (all counts) behind() (tables []string) {
	for _, c := range all {
		if c.n < all.highest() {
			tables = append(tables, c.table)
		}
	}
	return tables
}

// missingRows returns what follows INTO, for each counter that lacks a row of its own.
func (all counts) missingRows() (rows []string) {
	for _, c := range all {
		if !c.hasRow && c.row != "" {
			rows = append(rows, c.table+" "+c.row)
		}
	}
	return rows
}

// raise sets every counter to the next number. It leaves any that has changed since it was read: another replica has then
// raised them all, or a table has been put back, which the next check must see. The floors come first, so replicas take turns.
func (p Probe) raise(all counts) error {
	number := strconv.FormatUint(all.highest()+1, 36)
	number = noCount[len(number):] + number
	var statements, tables, sets, conditions []string
	for _, c := range all {
		value := fmt.Sprintf(p.Syntax.bytes, c.Prefix+number+c.suffix)
		unchanged := c.where + ` AND ` + p.hexOf(c.Column) + ` = '` + c.hex + `'`
		statements = append(statements, fmt.Sprintf(`UPDATE %s SET %s = %s WHERE %s`, c.table, c.Column, value, unchanged))
		tables, sets = append(tables, c.table), append(sets, c.table+"."+c.Column+" = "+value)
		conditions = append(conditions, fmt.Sprintf(`%s.%s AND %s = '%s'`, c.table, c.where, p.hexOf(c.table+"."+c.Column), c.hex))
	}
	// To lose all of it in a crash or a failover is harmless, so PostgreSQL need not wait for the disk or the standby.
	query := `SET LOCAL synchronous_commit = off; ` + strings.Join(statements, "; ")
	if p.Syntax != PostgresProbe {
		query = `UPDATE ` + strings.Join(tables, " STRAIGHT_JOIN ") + ` SET ` + strings.Join(sets, ", ") + ` WHERE ` + strings.Join(conditions, " AND ")
	}
	if _, err := p.Query(query); err != nil {
		return fmt.Errorf("raising the counters that show the store's tables to be of one moment: %w", err)
	}
	return nil
}
