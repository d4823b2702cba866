package postgres

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
)

// A part's name in pg_prepared_xacts is keelwright:STORE:ID:SERVICE:ROSTER, with the id in the form that
// `keelwright tx` takes. The name is all that other sessions can see of a prepared transaction, so it
// carries the roster at no cost. One that is too long, even when abbreviated, goes into keelwright_register instead, as does that of work which is checked after its prepare.
const (
	maxName       = 199
	rosterInTable = ":*"
)

// stemOfGID is the SQL for the [Store.stem] of a row of pg_prepared_xacts.
const stemOfGID = `left(gid, -strpos(reverse(gid), ':'))`

// stem is a part's name without the roster.
func (s *Store) stem(part keelwright.Part) string {
	return s.prefix + part.Tx.String() + ":" + part.Service
}

func (s *Store) name(req keelwright.Request) string {
	stem := s.stem(req.Part)
	roster := base64.RawURLEncoding.EncodeToString(req.Roster)
	if room := maxName - len(stem) - 1; len(roster) > room {
		if roster = s.abbreviate(req.Roster); roster == "" || len(roster) > room {
			return stem + rosterInTable
		}
	}
	return stem + ":" + roster
}

// parse is the inverse of name. It returns no roster for one that is abbreviated, or in the table.
func (s *Store) parse(name string) (part keelwright.Part, roster []byte, err error) {
	id, rest, _ := strings.Cut(strings.TrimPrefix(name, s.prefix), ":")
	last := strings.LastIndex(rest, ":")
	if last < 0 {
		return part, nil, fmt.Errorf("postgres: the prepared transaction %q has the store's prefix, but no roster", name)
	}
	var idErr, rosterErr error
	part.Service = rest[:last]
	part.Tx, idErr = keelwright.ParseID(id)
	if rest[last:] != rosterInTable && !strings.HasPrefix(rest[last+1:], abbreviated) {
		roster, rosterErr = base64.RawURLEncoding.DecodeString(rest[last+1:])
	}
	if err := errors.Join(idErr, rosterErr); err != nil {
		return part, nil, fmt.Errorf("postgres: the prepared transaction %q: %w", name, err)
	}
	return part, roster, nil
}

var escaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// quote is for the statements of two-phase commit, which take no parameters.
func quote(name string) string { return "E'" + escaper.Replace(name) + "'" }
