package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// After a crash, MySQL reads the names of XA transactions from its last binary log. One whose format is greater than
// [greatestFormatID] can then make it lose ours. Nothing can forbid such a name, so the store looks for it among the server's
// samples of statements. There is one for each database and form of statement, and the store's own use the rarer form, so as to hide none.
const xaStart = "XA BEGIN "

// longFormatInterval allows for a server that has thousands of samples.
const longFormatInterval = 2 * time.Second

// A longFormat is the latest sight of such a name.
type longFormat struct {
	log     string // which was current just after
	refusal error
}

// lookForLongFormats forgets one only when the log has been rotated, since a sample may be replaced at any time.
func (s *Store) lookForLongFormats(ctx context.Context) error {
	if !s.flavor.misordersNames {
		return nil
	}
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	session, err := sessionOf(conn)
	if err != nil {
		return err
	}
	var found longFormat
	var database sql.NullString
	var statement string
	err = read(ctx, conn, clean, `SELECT schema_name, COALESCE(query_sample_text, '') FROM performance_schema.events_statements_summary_by_digest
		WHERE @@log_bin AND digest_text LIKE 'XA %'`, []any{&database, &statement}, func() {
		if format := formatIn(statement); format > greatestFormatID {
			found.refusal = needs(fmt.Sprintf("no new work is taken, since another program, in the database %q, has given an XA transaction the formatID %d, "+
				"and a crash could then lose votes. Have it keep to 32 bits, finish its transactions, and run", database.String, format),
				"TRUNCATE performance_schema.events_statements_summary_by_digest;", "FLUSH BINARY LOGS;")
		}
	})
	last := s.longFormat.Load()
	if err != nil || found.refusal == nil && last == nil {
		return err
	}
	columns := []any{&found.log, new(any), new(any), new(any), new(any)}
	if err := read(ctx, conn, clean, parseRelease(session.version).showBinaryLog(), columns, func() {}); err != nil {
		return err
	} else if found.refusal != nil {
		s.longFormat.Store(&found)
	} else if last.log != found.log {
		s.longFormat.Store(nil)
	}
	return nil
}

// formatIn returns the format that an XA statement gives, or 0.
func formatIn(statement string) uint64 {
	tokens, commas := syntax.Scan(statement), 0
	for i := 0; i < len(tokens) && tokens[i] != ";"; i++ {
		if tokens[i] != "," {
			continue
		} else if commas++; commas < 2 {
			continue
		}
		digits, base := tokens.At(i+1), 10
		if digits == "x" {
			digits, base = strings.TrimPrefix(tokens.At(i+2), "'"), 16
		} else if hex, isHex := strings.CutPrefix(digits, "0x"); isHex {
			digits, base = hex, 16
		}
		if format, err := strconv.ParseUint(digits, base, 64); err == nil && format <= math.MaxInt64 { // the server refuses any other
			return format
		}
	}
	return 0
}

// watchForLongFormats has the survey say what it finds, since every vote asks that.
func (s *Store) watchForLongFormats(ctx context.Context) error {
	err := s.lookForLongFormats(ctx)
	if last := s.surveyed.Load(); (s.longFormat.Load() != nil) != last.hasLongFormat && !last.isUntested {
		_, err = s.resurvey(ctx)
	}
	return err
}
