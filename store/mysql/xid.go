package mysql

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// The formats of our XA transactions' names.
const (
	formatID      = 0x4b45454c // "KEEL", for a part
	workFormatID  = 0x4b454557 // "KEEW", for work
	fullFormatID  = 0x4b454552 // "KEER", for a part and its roster
	shortFormatID = 0x4b454543 // "KEEC", for a part and the codes of its roster; see abbreviate.go
)

// xidHalf is the most bytes in each of a name's two strings.
const xidHalf = 64

// When MySQL recovers from a crash, it looks each prepared transaction up in a tree, and rolls back those that it does not find. The tree's
// order is wrong: one name is less than another if its format is, or if the rest of it is. So where formats differ, about half are lost, and
// another program's format is enough for that. Only a name that is greatest in both ways is always found. So in MySQL each of ours has
// the greatest format and lengths, and begins with one of the greatest bytes, which stands for its format. InnoDB keeps a format in 32 bits, with no sign.
const greatestFormatID = math.MaxUint32

var formatsByByte = []int64{formatID, workFormatID, fullFormatID, shortFormatID} // from 0xff down

// name returns the operand of XA statements, which take no parameters. Only in a name with a roster may the data end with a zero.
func (s *Store) name(format int64, global, branch string) string {
	if s.flavor.misordersNames {
		var data [2 * xidHalf]byte
		data[0] = byte(math.MaxUint8 - slices.Index(formatsByByte, format))
		copy(data[1:], global+branch)
		format, global, branch = greatestFormatID, string(data[:xidHalf]), string(data[xidHalf:])
	}
	return spell(format, global, branch)
}

func spell(format int64, global, branch string) string {
	return fmt.Sprintf("X'%x', X'%x', %d", global, branch, format)
}

// unwrap returns the format and the two strings, as one, that name was given. A name with a roster keeps its padding.
func unwrap(format int64, data string) (int64, string) {
	if format != greatestFormatID || len(data) != 2*xidHalf || math.MaxUint8-int(data[0]) >= len(formatsByByte) {
		return format, data
	}
	if format = formatsByByte[math.MaxUint8-data[0]]; format == fullFormatID || format == shortFormatID {
		return format, data[1:]
	}
	return format, strings.TrimRight(data[1:], "\x00")
}

// xid is a part's name. Its global part is the scope and the id's bytes, which in hexadecimal would not fit, and its branch is the service.
func (s *Store) xid(part keelwright.Part) string {
	return s.name(formatID, s.scope+string(part.Tx[:]), part.Service)
}

// fullXID is a name that has the roster too, so that the part needs no copy. It is "" if that does not fit.
//
//	scope(4) id(36) length of the roster(1) start and end of the service(2) roster service
//
// The service is left out if the roster has it, as each of Keelwright's does.
func (s *Store) fullXID(part keelwright.Part, roster []byte) string {
	text := string(roster)
	if !strings.Contains(text, part.Service) {
		text += part.Service
	}
	start := strings.Index(text, part.Service)
	return s.nameIfItFits(fullFormatID, s.shortScope+string(part.Tx[:])+string([]byte{byte(len(roster)), byte(start), byte(start + len(part.Service))})+text)
}

func (s *Store) nameIfItFits(format int64, name string) string {
	if len(name) >= 2*xidHalf {
		return ""
	}
	cut := min(len(name), xidHalf)
	return s.name(format, name[:cut], name[cut:])
}

// parseFullXID takes such a name without its scope.
func parseFullXID(name string) (part keelwright.Part, roster []byte, ok bool) {
	if name = name[copy(part.Tx[:], name):]; len(name) < 3 {
		return part, nil, false
	}
	length, start, end, text := int(name[0]), int(name[1]), int(name[2]), name[3:]
	if max(length, end) > len(text) || start > end {
		return part, nil, false
	}
	part.Service = text[start:end]
	return part, []byte(text[:length]), true
}

// workXID names work, which has to begin before its transaction has an id. The server cannot rename it,
// so Prepare adds a row to keelwright_work that says which part it has become. The global part is the
// scope and a random string that is never used again.
func (s *Store) workXID(global string) string { return s.name(workFormatID, global, "") }

// attachLock is the quoted name of a user lock, which a connection has for as long as the part is
// attached to it. Nothing else tells other connections that.
func (s *Store) attachLock(part keelwright.Part) string {
	sum := sha256.Sum256(sqlstore.Key(part))
	return fmt.Sprintf("'keelwright:%s:%x'", s.scope, sum[:16])
}

// busyLock is the SQL for the name of a user lock, which a session has while it is in one of the store's transactions.
func (s *Store) busyLock(session string) string {
	return fmt.Sprintf("CONCAT('keelwright:%s:busy:', %s)", s.scope, session)
}

// A listing is what the server's list of prepared transactions says of one.
type listing struct {
	xid          string
	roster       []byte // nil unless the name has it
	abbreviation string // of that, if the name has one
}

// eachPrepared calls each for all of the server's prepared transactions, with the name and what [unwrap] makes of it.
func eachPrepared(ctx context.Context, conn *sql.Conn, each func(xid string, format int64, data string)) error {
	var format int64
	var globalBytes int
	var data string
	err := read(ctx, conn, clean, "XA RECOVER", []any{&format, &globalBytes, new(int), &data}, func() {
		xid := spell(format, data[:globalBytes], data[globalBytes:])
		format, data := unwrap(format, data)
		each(xid, format, data)
	})
	if number(err) == xaError { // whose text would send an operator to look for damage
		return errors.New("mysql: the service's user may not list the held parts: GRANT XA_RECOVER_ADMIN ON *.* to it")
	}
	return err
}

// listed returns the store's prepared transactions, attached or not.
func (s *Store) listed(ctx context.Context, conn *sql.Conn) (xids map[keelwright.Part]listing, err error) {
	var works []string
	var malformed error
	workXIDs := map[string]string{}
	xids = map[keelwright.Part]listing{}
	err = eachPrepared(ctx, conn, func(xid string, format int64, data string) {
		text, ours := strings.CutPrefix(data, s.scope)
		switch {
		case ours && format == workFormatID:
			works, workXIDs[data] = append(works, fmt.Sprintf("X'%x'", data)), xid
			return
		case ours && format == formatID:
			if len(text) > len(keelwright.ID{}) {
				xids[sqlstore.Part([]byte(text))] = listing{xid: xid}
				return
			}
		case strings.HasPrefix(data, s.shortScope) && format == fullFormatID:
			if part, roster, ok := parseFullXID(data[len(s.shortScope):]); ok {
				xids[part] = listing{xid: xid, roster: roster}
				return
			}
		case strings.HasPrefix(data, s.shortScope) && format == shortFormatID:
			if part, abbreviation, ok := parseShortXID(data[len(s.shortScope):]); ok {
				xids[part] = listing{xid: xid, abbreviation: abbreviation}
				return
			}
		default:
			return
		}
		malformed = fmt.Errorf("mysql: the XA transaction %q has the store's format, but no transaction id", data)
	})
	if err = errors.Join(err, malformed); err != nil || len(works) == 0 {
		return xids, err
	}
	// Work whose row has gone has been finished since it was listed. A row that names no part again is being rolled back.
	var key []byte
	var data string
	err = s.readHeldRows(ctx, conn, `SELECT part, xid FROM %s WHERE part <> xid AND xid IN (`+strings.Join(works, ",")+`)`, []any{&key, &data}, func() {
		xids[sqlstore.Part(key)] = listing{xid: workXIDs[data]}
	})
	return xids, err
}
