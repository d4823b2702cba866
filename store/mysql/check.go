package mysql

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Check makes the checks of [Open], and changes nothing. It returns nil if a store would open and take work.
// Otherwise the error lists all that must change, with the lines to paste.
func Check(ctx context.Context, dsn string, opts ...Option) error {
	s, err := newStore(ctx, dsn, NoHandler, opts)
	if err != nil {
		return err
	}
	defer s.Close()
	first, err := s.checkServer(ctx)
	if err == nil {
		err = first.risk
	}
	if made, _ := s.hasTables(ctx); made { // after a failure, checkServer has failed too
		if _, wrong := s.checkFormat(ctx); !isLacking(wrong) { // the survey says what
			err = errors.Join(err, wrong)
		}
	}
	if err != nil {
		return fmt.Errorf("mysql: %w", err)
	}
	return nil
}

// checkServer works out the store's scope, and makes its first survey. It fails if the store may not open.
func (s *Store) checkServer(ctx context.Context) (*survey, error) {
	var database string
	if err := s.outcomes.QueryRowContext(ctx, `SELECT DATABASE()`).Scan(&database); err != nil {
		return nil, err
	}
	sum := sha256.Sum256([]byte(database))
	s.shortScope, s.scope = string(sum[:4]), fmt.Sprintf("%x", sum[:4])
	unseen := s.lookForLongFormats(ctx)
	first, err := s.survey(ctx, new(survey))
	if err != nil {
		return nil, err
	} else if unseen != nil && !isLacking(unseen) && !first.isUntested { // the survey says what
		return nil, unseen
	}
	on, standbys, err := s.readServer(ctx)
	if isLacking(err) && first.unfit != nil { // which says what
		err = nil
	}
	if err == nil && on.replicated && !on.readOnly {
		err = s.checkStandbysAreListed(ctx)
	}
	if err := errors.Join(err, s.flavor.check(on), first.unfit); err != nil {
		return nil, errors.Join(err, first.risk)
	}
	if standbys == 0 {
		return first, nil
	}
	if plugin := cmp.Or(on.session.semiSync, newerSemiSync); !on.replicated {
		sqlstore.WarnOfAsynchronousStandby(ctx, fmt.Sprintf("set %s on the primary, and rpl_semi_sync_%s_enabled on a standby", plugin.name("enabled"), plugin.replica))
	}
	return first, s.warnOfLogReaders(ctx, standbys, on.session.semiSync)
}

// readServer also counts the sessions that follow its binary log.
func (s *Store) readServer(ctx context.Context) (on server, readers int, _ error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return on, 0, err
	}
	defer conn.Close()
	session, err := sessionOf(conn)
	if err == nil {
		err = conn.QueryRowContext(ctx, `SELECT `+s.flavor.countStandbys+`, `+on.column(session, s.flavor.filterSetting)).Scan(&readers, &on)
	}
	return on, readers, err
}

// checkMayUseTables is for the survey of [Open]. It asks the server about tables that exist, since a grant may be for one alone.
func (r *surveyor) checkMayUseTables() {
	var missing []string
	made := r.hasTables()
	for _, use := range [][2]string{
		{"SELECT", `SELECT 1 FROM keelwright_flush WHERE FALSE`},
		{"INSERT", `INSERT INTO keelwright_flush SELECT 0, 0 FROM DUAL WHERE FALSE`},
		{"UPDATE", `UPDATE keelwright_flush SET count = 0 WHERE FALSE`},
		{"DELETE", `DELETE FROM keelwright_flush WHERE FALSE`},
	} {
		if !r.may(use[0], r.database) && (!made || r.isDenied(`EXPLAIN `+use[1])) {
			missing = append(missing, use[0])
		}
	}
	problem := "the service's user may not use the store's tables"
	if !made && !r.may("CREATE", r.database) {
		problem = "the service's user may not make the store's tables. Have an administrator run what " +
			"`keelwright database schema mysql` prints, or grant CREATE"
		missing = append(missing, "CREATE")
	}
	if missing != nil {
		r.refuse(problem, r.grant(strings.Join(missing, ", ")+" ON "+quoteName(r.database)+".*"))
	}
}

// isDenied leaves any other error to the checks that can explain it.
func (r *surveyor) isDenied(statement string) bool { return isLacking(exec(r.ctx, r.conn, statement)) }
