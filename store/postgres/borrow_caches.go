package postgres

import (
	"crypto/rand"
	"strconv"
	"strings"
	"time"
)

// Between two loans a session runs the application's own SQL, which may load code. So each loan leaves a note in a
// setting, with the session's counts and [caches.filled]. If the next finds the same counts, the server has neither
// cleared them nor loaded anything, and the note holds. A busy session's are cleared once a second.
const cachesNote = "keelwright.caches"

// A note's time is on the monotonic clock of the process that wrote it.
var noteWriter, noteOrigin = rand.Text(), time.Now()

// lentCounts is an expression for all of the counts. It is null if they have been cleared since the last opening.
func lentCounts(fence string) string {
	reads := fenceReads + fence + `)`
	return `CASE WHEN ` + reads + ` <> 0 THEN pg_catalog.concat(` + reads + `, ' ', ` + catalogReads + `) END`
}

// readNote returns a statement that must come before an opening reads the fence. [cachesFrom] takes its values.
func readNote(fence string) string {
	return `SELECT pg_catalog.current_setting('` + cachesNote + `', true), ` + lentCounts(fence)
}

func cachesFrom(note, counts string) *caches {
	fields := strings.Split(note, "/")
	if len(fields) == 3 && fields[0] == noteWriter && counts != "" && fields[2] == counts {
		if since, err := strconv.ParseInt(fields[1], 10, 64); err == nil {
			return &caches{filled: noteOrigin.Add(time.Duration(since))}
		}
	}
	return &caches{filled: time.Now()}
}

// writeNote returns an expression for the end of a loan, which takes [caches.noteArguments].
func writeNote(fence string) string {
	return `pg_catalog.set_config('` + cachesNote + `', CASE WHEN ` + catalogReads + ` = $1::pg_catalog.text
		THEN pg_catalog.concat($2::pg_catalog.text, ` + lentCounts(fence) + `) ELSE '' END, false)`
}

func (c *caches) noteArguments() []string {
	return []string{c.first, noteWriter + "/" + strconv.FormatInt(int64(c.filled.Sub(noteOrigin)), 10) + "/"}
}
