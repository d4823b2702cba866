package postgres

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"
)

// An advisory lock for the session is refused after each of the application's transactions, since only a lock that
// outlasts a commit can be meant to cover one. Only the server's whole table of locks shows it. To read that can take
// longer than all the rest of a part, and holds up every other session meanwhile. So a vote that reads it does so for
// all of the store's work, and spares each that it finds with no such lock, and that has run nothing since. Most work
// needs no look at all: see plain.go.

// A prepared transaction cannot keep such a lock, and the application releases it even sooner.
var errSessionLock = errors.New("postgres: an advisory lock for the session would end before others can see the changes of a Keelwright transaction: " +
	"use pg_advisory_xact_lock, which is held until the outcome")

const (
	ownLocks      = `FROM pg_catalog.pg_lock_status() WHERE pid = pg_catalog.pg_backend_pid()`
	countAdvisory = `(SELECT pg_catalog.count(*) ` + ownLocks + ` AND locktype = 'advisory')`

	// hadSessionLock takes that count as had. The server lists both kinds of advisory lock alike, but only those for the session
	// can be released. It takes as own how many the store has: the work's, and in a vote the part's too.
	hadSessionLock = `CASE WHEN had <= own THEN false WHEN pg_catalog.pg_advisory_unlock_all()::text IS NOT NULL THEN had <> ` + countAdvisory + ` END`
	hasSessionLock = `(SELECT ` + hadSessionLock + ` FROM (SELECT ` + countAdvisory + `, 1 OFFSET 0) AS locks (had, own))`

	// hasNewSessionLock is the same for work that could have taken one only by code that the reading lacks.
	hasNewSessionLock = `CASE WHEN ` + hasLoadedNothing + ` THEN false ELSE ` + hasSessionLock + ` END`
)

// surveyLocks fails if this session has such a lock, and otherwise gives the list of a [survey] and the microseconds that it took.
var surveyLocks = `SELECT list, (pg_catalog.date_part('epoch', pg_catalog.clock_timestamp() - pg_catalog.statement_timestamp()) * 1e6)::pg_catalog.int8,
	` + refuseIf(hadSessionLock, foundSessionLock) + ` FROM (
	SELECT pg_catalog.string_agg(pg_catalog.concat('(', pid, ' ', key, ')'), '') FILTER (WHERE n = 1), pg_catalog.max(n) FILTER (WHERE pid = pg_catalog.pg_backend_pid()), 2
	FROM (SELECT pid, pg_catalog.min(objid), pg_catalog.count(*) FROM pg_catalog.pg_lock_status() WHERE locktype = 'advisory' AND pid IS NOT NULL GROUP BY pid) AS holders (pid, key, n)
) AS survey (list, had, own)`

// A survey lists the sessions that had only one advisory lock. Each has its lock's key, since a process id alone could be another server's.
type survey struct {
	asked  time.Time
	took   time.Duration
	list   string
	spared bool // it has saved some vote a survey of its own
}

const (
	// If a survey has served several votes, the next begins so many times as long after it as it took.
	restPerSurvey     = 8
	longestSurveyRest = 20 * time.Millisecond

	// longestSurveyWait is for one whose vote is stuck. Were it short, the votes of an overloaded server would all make their own.
	longestSurveyWait = 200 * time.Millisecond
)

// A surveyor has a store's votes take turns at making surveys. Its zero value is ready.
type surveyor struct {
	mu       sync.Mutex
	latest   survey
	underWay chan struct{} // is closed when that one ends
}

// await waits for a survey that finds a holder with one lock after some time. If the caller must make one instead, it
// returns the function to call afterwards, with the values of surveyLocks or with nil.
func (s *surveyor) await(ctx context.Context, holder string, since time.Time) (report func(row []string)) {
	deadline := time.Now().Add(longestSurveyWait)
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.latest.asked.After(since) && ctx.Err() == nil {
		underWay, wait := s.underWay, time.Until(deadline)
		if underWay == nil {
			wait = min(wait, s.latest.rest())
		}
		if wait <= 0 {
			break
		}
		s.mu.Unlock()
		select {
		case <-underWay:
		case <-time.After(wait):
		case <-ctx.Done():
		}
		s.mu.Lock()
	}
	if s.latest.asked.After(since) && strings.Contains(s.latest.list, holder) {
		s.latest.spared = true
		return nil
	}
	return s.begin()
}

func (s survey) rest() time.Duration {
	if !s.spared {
		return 0
	}
	return time.Until(s.asked.Add(min(restPerSurvey*s.took, longestSurveyRest)))
}

func (s *surveyor) begin() (report func(row []string)) {
	asked, ours := time.Now(), make(chan struct{})
	s.underWay = ours
	return func(row []string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if close(ours); s.underWay == ours {
			s.underWay = nil
		}
		if row != nil && asked.After(s.latest.asked) {
			micros, _ := strconv.Atoi(row[1]) // at worst there is no rest
			s.latest = survey{asked: asked, took: time.Duration(micros) * time.Microsecond, list: row[0]}
		}
	}
}
