package reserve

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/keelwright/keelwright"
)

// A Hold collects what one part needs. Its methods only take note, and so return nothing: a mistake such
// as a wrong number of values makes the vote no, with an error that says what it was.
//
// Values may be of any type that pgx can encode for the column. A Hold is for one goroutine at a time.
type Hold struct {
	program *program
	service string
	uses    []use
	err     error

	// Most parts need no more room than this, and then all of it is one allocation.
	text      []byte // the arguments of the uses
	firstUses [3]use
	firstText [192]byte
}

func newHold(p *program, service string) *Hold {
	h := &Hold{program: p, service: service}
	h.uses, h.text = h.firstUses[:0], h.firstText[:0]
	return h
}

// A use is one call of a Hold's method.
type use struct {
	effect *effect
	args   []byte // a JSON array of strings and nulls, and then any signature
}

// Take takes n from the row that has the key. If that would leave less than the counter's minimum, the
// part is declined as sold out. But if it would fit were the other held parts to abort, the vote is
// [keelwright.ErrConflict], and the client tries again.
func (h *Hold) Take(counter *Counter, n int64, key ...any) {
	if n < 0 {
		h.fail(fmt.Errorf("cannot take %d, which is negative", n))
	} else if counter == nil {
		h.fail(errUndeclared)
	} else {
		h.add(counter, []int64{n, counter.Min}, key)
	}
}

// Claim inserts a row, given the values of the key and then those of the other columns. If the key is
// taken the part is declined, and if another part holds it the vote is [keelwright.ErrConflict].
func (h *Hold) Claim(table *Unique, values ...any) { h.add(table, nil, values) }

// Insert adds a row if the transaction commits.
func (h *Hold) Insert(rows *Rows, values ...any) { h.add(rows, nil, values) }

// Run makes a custom reservation.
func (h *Hold) Run(custom *Custom, args ...any) { h.add(custom, nil, args) }

// Lock holds a name until the outcome is known. Meanwhile any other part of the same service that locks
// the name gets [keelwright.ErrConflict]. It does not lock anything in the application's tables.
func (h *Hold) Lock(name string) {
	h.add(lockDeclaration, nil, []any{h.service, hex.EncodeToString([]byte(name))})
}

var errUndeclared = errors.New("the handler used a declaration that was not given to Open")

func (h *Hold) fail(err error) {
	if h.err == nil {
		h.err = fmt.Errorf("reserve: %w", err)
	}
}

// add notes a use, whose arguments are the values and then the numbers.
func (h *Hold) add(d declaration, numbers []int64, values []any) {
	e := h.program.declared[d]
	if e == nil {
		h.fail(errUndeclared)
		return
	}
	if len(values) != len(e.params) {
		h.fail(fmt.Errorf("%s needs %d values, and was given %d", e.Name, len(e.params), len(values)))
		return
	}
	start := len(h.text)
	args := append(h.text, '[')
	for i, value := range values {
		var err error
		if args, err = appendValue(args, e.params[i], value); err != nil {
			h.fail(fmt.Errorf("%s: %s: %w", e.Name, e.params[i].name, err))
			return
		}
		args = append(args, ',')
	}
	for i, n := range numbers {
		if args = append(appendNumber(args, n), ','); i == 0 && e.Kind == "take" {
			args = append(appendString(args, e.table.origin), ',')
		}
	}
	if e.Kind == "claim" {
		args = appendString(args, e.table.origin)
	}
	if e.Custom != nil {
		args = strconv.AppendUint(args, uint64(e.signature), 10)
	}
	h.text = append(bytes.TrimSuffix(args, []byte(",")), ']')
	h.uses = append(h.uses, use{e, h.text[start:]})
	if e.event != nil {
		h.lockEvent(e.event, values)
	}
}

// encode returns the form that is saved with a held part: {"effect": [[argument, ...], ...], ...}.
func (h *Hold) encode(roster []byte) *reservation {
	slices.SortStableFunc(h.uses, func(a, b use) int { return strings.Compare(a.effect.Name, b.effect.Name) })
	size := len("{}")
	for _, u := range h.uses {
		size += len(`"":[],`) + len(u.effect.Name) + len(u.args)
	}
	r := &reservation{names: make([]string, 0, len(h.uses))}
	r.details = appendDetails(make([]byte, 0, len(roster)+2+size), keelwright.Register{}, roster)
	out := append(r.details[len(r.details):], '{') // the two share an allocation
	for i, u := range h.uses {
		if i > 0 {
			out = append(out, ',')
		}
		if i == 0 || h.uses[i-1].effect != u.effect {
			out = append(appendString(out, u.effect.Name), ':', '[')
			r.names = append(r.names, u.effect.Name)
		}
		if out = append(out, u.args...); i == len(h.uses)-1 || h.uses[i+1].effect != u.effect {
			out = append(out, ']')
		}
	}
	r.effects = append(out, '}')
	return r
}

// typeMaps has pgx's encoders, which are not safe for concurrent use.
var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

// appendValue appends a value in PostgreSQL's text format. Whatever the server would reject while it
// reads the JSON must be caught here, since that would fail the whole batch.
func appendValue(out []byte, c column, value any) ([]byte, error) {
	// pgx takes about a microsecond to choose an encoder, so the commonest cases go round it.
	switch v := value.(type) {
	case string:
		return appendText(out, v)
	case int, int32, int64:
		if c.numeric {
			return appendNumber(out, reflect.ValueOf(v).Int()), nil
		}
	}
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	text, err := types.Encode(c.oid, pgtype.TextFormatCode, value, []byte{})
	switch {
	case err != nil:
		return nil, err
	case text == nil && c.notNull:
		return nil, errors.New("it must not be null")
	case text == nil:
		return append(out, "null"...), nil
	}
	return appendText(out, string(text))
}

func appendText(out []byte, text string) ([]byte, error) {
	if !validText(text) {
		return nil, errors.New("it is not valid UTF-8, or has a zero byte")
	}
	return appendString(out, text), nil
}

func validText(s string) bool { return utf8.ValidString(s) && !strings.Contains(s, "\x00") }

func appendNumber(out []byte, n int64) []byte {
	return append(strconv.AppendInt(append(out, '"'), n, 10), '"')
}

// appendString appends valid text as a JSON string.
func appendString(out []byte, s string) []byte {
	out = append(out, '"')
	for i := range len(s) {
		if c := s[i]; c < ' ' || c == '"' || c == '\\' {
			out = fmt.Appendf(out, `\u%04x`, c)
		} else {
			out = append(out, c)
		}
	}
	return append(out, '"')
}
