package mysql

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The application's connections share the work's one session, and its steps count as one more connection. Each gets its own
// user variables. None may use the session with another's settings, temporary table or PREPARE.

var (
	errOthersSetting = errors.New("mysql: the connections in a Keelwright transaction share a session, and another one has changed a setting of it: " +
		"put the setting in the data source name, use SET STATEMENT, or put it back before another connection runs a statement")
	errOthersObject = errors.New("mysql: the connections in a Keelwright transaction share a session, in which this temporary table or PREPARE is another one's: " +
		"make, use and drop it in one database transaction")
	errPassedOver = errors.New("mysql: this connection was taken out without the Keelwright transaction's context, and a later one has been given its user variables: " +
		"give db.Conn the transaction's context")
)

type sharing struct {
	seats   []*seat
	current *seat
	fresh   *snapshot        // of a new connection, which the data source name or init_connect may give some variables
	owners  map[string]*seat // by a temporary table's name, or by "execute " and the name of a PREPARE

	passedOver map[*sqlwork.Loan]bool // these looked like other requests', so their seats went to later loans
}

// A seat is a connection as the work sees it, which is as if nobody else used the pool.
type seat struct {
	loan  *sqlwork.Loan
	saved *snapshot // when it last gave up the session
}

// seatOf finds a loan's seat. A new loan takes the one that was last given back, as it would from such a pool.
func (w *work) seatOf(loan *sqlwork.Loan) *seat {
	s := &w.sharing
	if own := s.find(loan); own != nil {
		return own
	}
	var found *seat
	var latest uint64
	for _, seat := range s.seats {
		if heir := seat.loan.Heir(loan); heir != nil && s.find(heir) == nil {
			continue // that was taken out first, although it has run nothing yet
		}
		if ended, ok := loan.Follows(seat.loan); ok && ended > latest {
			found, latest = seat, ended
		}
	}
	if found == nil {
		found = new(seat)
		s.seats = append(s.seats, found)
		// A sentry copies its variables to a work only once, and another connection may now have that seat.
		if own, ok := loan.Sentry().(*sentry); ok && own.copiedTo == w.Session && own.copy != "" {
			found.saved = &snapshot{slices.Clone(own.variables), own.copy}
		}
	} else if stranger := found.loan.Stranger(loan); stranger != nil && w.pins.setsSession && s.find(stranger) == nil {
		s.passedOver[stranger] = true // alone it would have these variables, so it must not join without them
	}
	found.loan = loan
	return found
}

func (s *sharing) find(loan *sqlwork.Loan) *seat {
	for _, seat := range s.seats {
		if seat.loan == loan {
			return seat
		}
	}
	return nil
}

// setsSession reports whether some code may set a user variable or a setting.
func setsSession(t sqlwork.Tokens) bool {
	for i, token := range t {
		if token == "@" || token == "set" && mayBeginStatement(t, i) || token == ":" && t.At(i+1) == "=" {
			return true
		}
	}
	return runsUnread(t)
}

// handOver passes the session to the current seat. It costs nothing until some code may have changed the session.
func (w *work) handOver(ctx context.Context, last *seat) error {
	if !w.pins.setsSession || last == w.sharing.current {
		return nil
	}
	var same bool
	if err := w.conn.QueryRowContext(ctx, `SELECT @keelwright_settings <=> `+settingsDigest+` LIMIT 1`).Scan(&same); err != nil {
		return err
	} else if !same {
		return errOthersSetting
	}
	if err := w.readFresh(ctx); err != nil {
		return err
	}
	var leaving snapshot
	if err := leaving.take(ctx, askOn(w.conn)); err != nil {
		return err
	}
	last.saved = &leaving
	coming := cmp.Or(w.sharing.current.saved, w.sharing.fresh)
	for _, name := range leaving.variables {
		if slices.Contains(coming.variables, name) {
			continue
		}
		if err := exec(ctx, w.conn, `SET `+variable(name)+` = NULL`); err != nil {
			return err
		}
	}
	if coming.copy == "" {
		return nil
	}
	return exec(ctx, w.conn, coming.copy)
}

func (w *work) readFresh(ctx context.Context) error {
	if w.sharing.fresh != nil {
		return nil
	}
	conn, err := w.store.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	w.sharing.fresh = new(snapshot)
	return w.sharing.fresh.take(ctx, askOn(conn)) // a failure ends the work
}

func askOn(conn *sql.Conn) sqlwork.Ask {
	return func(ctx context.Context, query string) (column []string, _ error) {
		var value string
		err := read(ctx, conn, clean, query, []any{&value}, func() { column = append(column, value) })
		return column, err
	}
}

// checkOwners takes a statement, or code that it reaches. It refuses the use of what another connection has made in the session.
func (w *work) checkOwners(t sqlwork.Tokens) error {
	owners, me := w.sharing.owners, w.sharing.current
	inDrop := false
	for i, name := range t {
		start := i // of a table's name, with its database and any IF NOT EXISTS
		if t.At(i-1) == "." {
			start -= 2
		}
		inDrop = inDrop && name != ";" || name == "table" && t.At(i-1) == "temporary" && t.At(i-2) == "drop"
		isListed := inDrop && t.At(start-1) == "," && t.At(i+1) != "."
		for slices.Contains([]string{"if", "not", "exists"}, t.At(start-1)) {
			start--
		}
		isTemporary := t.At(start-1) == "table" && t.At(start-2) == "temporary" && t.At(i+1) != "." && !slices.Contains([]string{"if", "not", "exists"}, name)
		if t.At(i-1) == "execute" || t.At(i-1) == "prepare" {
			name = "execute " + name
		}
		isDropped := isListed || isTemporary && t.At(start-3) == "drop"
		switch owner, ok := owners[name]; {
		case isDropped && (!ok || owner == me):
			delete(owners, name)
		case isDropped, isTemporary && t.At(start-3) == "replace", t.At(i-1) == "prepare" && t.At(i+1) == "from":
			owners[name] = me // the last owner is refused if it comes back
		case ok && owner != me:
			return errOthersObject
		case isTemporary:
			owners[name] = me
		}
	}
	return nil
}
