package postgres

import (
	"errors"
	"strings"
	"time"
)

// An advisory lock for the session is refused after each of the application's transactions, since only a lock that outlasts a
// commit can be meant to cover one. Only the server's whole table of locks shows it. To read that can take longer than all the
// rest of a part, and holds up every other session meanwhile. So a vote that reads it does so for all of the store's work, and
// spares each that it finds with no such lock, and that has run nothing since.

// A prepared transaction cannot keep such a lock, and the application releases it even sooner.
var errSessionLock = errors.New("postgres: an advisory lock for the session would end before others can see the changes of a Keelwright transaction: " +
	"use pg_advisory_xact_lock, which is held until the outcome")

const (
	ownLocks      = `FROM pg_catalog.pg_lock_status() WHERE pid = pg_catalog.pg_backend_pid()`
	countAdvisory = `(SELECT pg_catalog.count(*) ` + ownLocks + ` AND locktype = 'advisory')`

	// hadSessionLock takes that count as had. The server lists both kinds of advisory lock alike, but only those for the session
	// can be released. The work has one of its own.
	hadSessionLock = `CASE WHEN had <= 1 THEN false WHEN pg_catalog.pg_advisory_unlock_all()::text IS NOT NULL THEN had <> ` + countAdvisory + ` END`
	hasSessionLock = `(SELECT ` + hadSessionLock + ` FROM (SELECT ` + countAdvisory + ` OFFSET 0) AS locks (had))`
)

// surveyLocks fails if this session has such a lock, and otherwise gives the list of a [survey].
var surveyLocks = `SELECT list, ` + refuseIf(hadSessionLock, foundSessionLock) + ` FROM (
	SELECT pg_catalog.string_agg(pg_catalog.concat('(', pid, ' ', key, ')'), '') FILTER (WHERE n = 1), pg_catalog.max(n) FILTER (WHERE pid = pg_catalog.pg_backend_pid())
	FROM (SELECT pid, pg_catalog.min(objid), pg_catalog.count(*) FROM pg_catalog.pg_lock_status() WHERE locktype = 'advisory' AND pid IS NOT NULL GROUP BY pid) AS holders (pid, key, n)
) AS survey (list, had)`

// A survey lists the sessions that had only one advisory lock. Each has its lock's key, since a process id alone could be another server's.
type survey struct {
	asked time.Time
	list  string
}

// isCleared reports whether the latest survey has found the work with only its own lock, after the last of its statements.
func (w *work) isCleared() bool {
	latest := w.store.survey.Load()
	return latest != nil && latest.asked.After(w.lastUsed) && strings.Contains(latest.list, w.holder)
}
