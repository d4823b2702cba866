package postgres

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Confirm implements [keelwright.Store].
func (s *Store) Confirm(ctx context.Context, part keelwright.Part) error {
	return s.inspector.Confirm(ctx, part, s.findReceipt)
}

func (s *Store) findReceipt(ctx context.Context, part keelwright.Part) (found bool, err error) {
	receipt, first, last := sqlstore.Receipt(part)
	err = s.outcomes.QueryRow(ctx, `SELECT EXISTS (SELECT FROM keelwright_claim WHERE `+sqlstore.HasReceipt+`)`,
		pgx.QueryExecModeCacheDescribe, receipt, first, last).Scan(&found)
	return found, err
}

// Recover implements [keelwright.Store].
func (s *Store) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	return s.inspector.RecoverOrFindHeld(ctx, part, raise, s.findHeld)
}

// findHeld is an inspection that reads no table which a held part has locked, and so finds only that it is held.
// It rejects one that is abandoned, which lets the others go on.
func (s *Store) findHeld(ctx context.Context, q sqlstore.Question) (found sqlstore.Finding, _ error) {
	select {
	case s.finding <- struct{}{}:
		defer func() { <-s.finding }()
	case <-ctx.Done():
		return found, ctx.Err()
	}
	var b pgx.Batch
	keys, stems := [][]byte{sqlstore.Key(q.Part)}, []string{s.stem(q.Part)}
	b.Queue(raiseHeldRegisters, keys, stems, []string{q.Raise.Promised}, []string{q.Raise.Accepted})
	var abandoned bool
	s.queueReadHeld(&b, keys, stems, func(_ keelwright.Part, row sqlstore.Finding, is bool) { found, abandoned = row, is })
	s.queueStamp(&b, &s.stamps.register, readRegisterStamp)
	err := s.durably(ctx, &b)
	if err == nil && abandoned {
		s.reject(ctx, q.Part)
	}
	return found, err
}

// queueReadHeld says of each held part whether it is abandoned: unchecked, with no session to finish the check.
func (s *Store) queueReadHeld(b *pgx.Batch, keys [][]byte, stems []string, each func(_ keelwright.Part, _ sqlstore.Finding, abandoned bool)) {
	var key []byte
	var names [][]byte
	row := sqlstore.Finding{State: sqlstore.Held}
	checking := map[keelwright.Part]bool{}
	eachRow(b.Queue(readUnchecked, keys), []any{&key}, func() error {
		checking[sqlstore.Part(key)] = true
		return nil
	})
	eachRow(b.Queue(readHeld, keys, stems), []any{&key, &row.Name, &row.Roster, &row.Register.Promised, &row.Register.Accepted, &names}, func() (err error) {
		part, unsaved := sqlstore.Part(key), false
		if strings.HasSuffix(row.Name, rosterInTable) {
			unsaved = row.Roster == nil || string(row.Roster) == rejected
		} else if len(names) > 0 {
			row.Roster = expand(row.Name, names)
		} else {
			_, row.Roster, err = s.parse(row.Name)
		}
		row.Unchecked = unsaved || checking[part] || len(names) > 0 && row.Roster == nil
		each(part, row, unsaved && !checking[part])
		return err
	})
}

// The statements of an inspection, in order. Each takes its snapshot before it reads pg_prepared_xacts.
const (
	// Only a part whose lock is free gets a veto, so this waits for no attempt.
	vetoFreeParts = `WITH free AS MATERIALIZED (
			SELECT part FROM unnest($1::bytea[]) AS part WHERE pg_try_advisory_xact_lock(` + attemptLock + `)),
		vetoes AS (INSERT INTO keelwright_fence SELECT part, true FROM free WHERE NOT ` + belowFloor + ` ON CONFLICT DO NOTHING)
		SELECT part FROM free`

	raiseHeldRegisters = `INSERT INTO keelwright_register AS r (part, promised, accepted)
		SELECT part, promised, accepted FROM unnest($1::bytea[], $2::text[], $3::text[], $4::text[]) AS q (part, stem, promised, accepted)
		WHERE stem IN (SELECT ` + stemOfGID + ` FROM pg_prepared_xacts) ORDER BY part
		ON CONFLICT (part) DO UPDATE SET promised = greatest(r.promised, excluded.promised),
			accepted = CASE WHEN excluded.accepted < r.promised THEN r.accepted ELSE greatest(r.accepted, excluded.accepted) END`

	// See checkLock. No check of the other parts can begin until the inspection ends.
	readUnchecked = `SELECT part FROM unnest($1::bytea[]) AS part WHERE NOT pg_try_advisory_xact_lock_shared(` + checkLock + `)`

	readHeld = `SELECT q.part, gid, roster, coalesce(promised, ''), coalesce(accepted, ''), ` + namesOfGID + `
		FROM unnest($1::bytea[], $2::text[]) AS q (part, stem) JOIN pg_prepared_xacts ON stem = ` + stemOfGID + `
		LEFT JOIN LATERAL (SELECT * FROM keelwright_register r WHERE r.part = q.part LIMIT 1) AS r ON true`

	// This comes last because a part that is committing shows its fence row before it leaves the list.
	readFence = `SELECT part, (SELECT vetoed FROM keelwright_fence f WHERE f.part = q.part), ` + belowFloor + `
		FROM unnest($1::bytea[]) AS q (part)`

	belowFloor = `coalesce(part < (SELECT below FROM keelwright_floor WHERE series = substr(part, 1, 8)), false)`
)

// inspect answers questions in one round trip and one transaction.
func (s *Store) inspect(ctx context.Context, questions []sqlstore.Question) ([]sqlstore.Finding, error) {
	var keys, vetoKeys, raiseKeys [][]byte
	var stems, raiseStems, promised, accepted []string
	for _, q := range questions {
		key, stem := sqlstore.Key(q.Part), s.stem(q.Part)
		keys, stems = append(keys, key), append(stems, stem)
		if q.Veto {
			vetoKeys = append(vetoKeys, key)
		}
		if q.Raise != (keelwright.Register{}) {
			raiseKeys, raiseStems = append(raiseKeys, key), append(raiseStems, stem)
			promised, accepted = append(promised, q.Raise.Promised), append(accepted, q.Raise.Accepted)
		}
	}

	var b pgx.Batch
	// This takes the locks that may be behind maintenance which waits for a held part. If we waited for them with
	// the register locked, its maintenance would wait too, and findHeld behind that. LOCK would not do: it
	// leaves out the indexes, and locks nothing while the driver has the server parse the statements.
	b.Queue(readFence, [][]byte{})
	var key []byte
	free := map[keelwright.Part]bool{}
	if len(vetoKeys) > 0 {
		eachRow(b.Queue(vetoFreeParts, vetoKeys), []any{&key}, func() error {
			free[sqlstore.Part(key)] = true
			return nil
		})
	}
	if len(raiseKeys) > 0 {
		b.Queue(raiseHeldRegisters, raiseKeys, raiseStems, promised, accepted)
	}
	held, abandoned := map[keelwright.Part]sqlstore.Finding{}, map[keelwright.Part]bool{}
	s.queueReadHeld(&b, keys, stems, func(part keelwright.Part, row sqlstore.Finding, is bool) { held[part], abandoned[part] = row, is })
	var vetoed *bool // nil if there is no committed row
	var forgotten bool
	states, fenced := map[keelwright.Part]sqlstore.State{}, map[keelwright.Part]bool{}
	eachRow(b.Queue(readFence, keys), []any{&key, &vetoed, &forgotten}, func() error {
		part := sqlstore.Part(key)
		states[part], fenced[part] = sqlstore.Unheld(vetoed != nil, vetoed != nil && *vetoed, forgotten), vetoed != nil
		return nil
	})
	s.queueStamp(&b, &s.stamps.register, readRegisterStamp)
	if err := s.durably(ctx, &b); err != nil {
		return nil, err
	}

	findings := make([]sqlstore.Finding, len(questions))
	for i, q := range questions {
		switch found, isHeld := held[q.Part]; {
		case fenced[q.Part]:
			findings[i].State = states[q.Part]
		case abandoned[q.Part] && q.Veto: // the next inspection vetoes it, unless its roster was saved after the snapshot
			s.reject(ctx, q.Part)
			findings[i].State = sqlstore.Busy
		case isHeld:
			findings[i] = found
		case q.Veto && !free[q.Part]:
			findings[i].State = sqlstore.Busy
		default:
			findings[i].State = states[q.Part]
		}
	}
	return findings, nil
}

// eachRow arranges for each row of a queued query to be scanned into columns, and for each to be called.
func eachRow(query *pgx.QueuedQuery, columns []any, each func() error) {
	query.Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, columns, each)
		return err
	})
}
