package postgres

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// Only about four services' names fit in a part's. So with format 5 of the tables, a longer roster has a code for each:
//
//	~  base64 of the roster's digest and its cluster's tag(40)  code(3)...
//
// keelwright_register has a row for each code, which is durable before any part uses it, and never changes. A code is a hash of its
// name, so every copy of the database gives it the same meaning. If two names have one code, the later is never abbreviated.
// A replica of format 4 could not read such a name, so the rows are neither written nor used while the tables say 4.
const (
	newestFormat = 5

	abbreviated = "~"
	codeLength  = 3

	// These bytes of a roster come before its names, and after them.
	rosterHead, rosterTail = len(protocol.Digest{}), len(identity.ClusterTag{})

	codeKey   = `convert_to('service:' || code, 'UTF8')`
	hasFormat = `(SELECT max(version) FROM keelwright_format) >= 5`

	saveCodes = `INSERT INTO keelwright_register (part, roster) SELECT ` + codeKey + `, name FROM unnest($1::text[], $2::bytea[]) AS new (code, name)
		WHERE ` + hasFormat + ` ORDER BY 1 ON CONFLICT DO NOTHING`
	readCodes = `SELECT code, roster FROM unnest($1::text[]) AS code JOIN keelwright_register ON part = ` + codeKey + ` WHERE ` + hasFormat

	// namesOfGID is the SQL for the names that a row of pg_prepared_xacts abbreviates.
	namesOfGID = `ARRAY(SELECT (SELECT n.roster FROM keelwright_register n WHERE n.part = ` + codeKey + `)
		FROM (SELECT (regexp_matches(substr(split_part(gid, ':', -1), 42), '...', 'g'))[1] WHERE starts_with(split_part(gid, ':', -1), '` + abbreviated + `')) AS codes (code))`

	// maxCodes bounds what a replica remembers and saves. It is twice the services that a cluster can have.
	maxCodes = 4096

	// learnPause follows an attempt that has saved nothing.
	learnPause = time.Second
)

// abbreviations are those that a replica knows to be saved.
type abbreviations struct {
	latest   atomic.Pointer[glossary]
	learning atomic.Bool
}

// A glossary has the code of each name, or "" if that is another's. It is void once the store has reached another server, which may lack the rows.
type glossary struct {
	failovers uint64
	codes     map[string]string
}

func (s *Store) glossary() glossary {
	failovers := s.anchor.Failovers()
	if latest := s.abbreviations.latest.Load(); latest != nil && latest.failovers == failovers {
		return *latest
	}
	return glossary{failovers: failovers}
}

// abbreviate returns "" if it cannot yet. It saves new names in the background, for later parts.
func (s *Store) abbreviate(roster []byte) string {
	names := namesIn(roster)
	if len(names) == 0 {
		return ""
	}
	known := s.glossary()
	text := base64.RawURLEncoding.AppendEncode([]byte(abbreviated), slices.Concat(roster[:rosterHead], roster[len(roster)-rosterTail:]))
	for _, name := range names {
		code, isKnown := known.codes[string(name)]
		if !isKnown && len(known.codes) < maxCodes && !s.abbreviations.learning.Swap(true) {
			go s.learn(namesIn(slices.Clone(roster)))
		}
		if code == "" {
			return ""
		}
		text = append(text, code...)
	}
	return string(text)
}

// namesIn returns none for what is not a roster.
func namesIn(roster []byte) (names [][]byte) {
	if len(roster) < rosterHead+rosterTail {
		return nil
	}
	for rest := roster[rosterHead : len(roster)-rosterTail]; len(rest) > 0; {
		end := 1 + int(rest[0])
		if end == 1 || end > len(rest) {
			return nil
		}
		names, rest = append(names, rest[1:end]), rest[end:]
	}
	return names
}

// expand is the inverse of abbreviate. It takes a part's name with its namesOfGID, and returns nil if one of those is missing.
func expand(gid string, names [][]byte) []byte {
	text := gid[strings.LastIndex(gid, abbreviated)+1 : len(gid)-codeLength*len(names)]
	ends, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(ends) != rosterHead+rosterTail {
		return nil
	}
	roster := slices.Clone(ends[:rosterHead])
	for _, name := range names {
		if name == nil {
			return nil
		}
		roster = append(append(roster, byte(len(name))), name...)
	}
	return append(roster, ends[rosterHead:]...)
}

func codeOf(name []byte) string {
	sum := sha256.Sum256(name)
	return base64.RawURLEncoding.EncodeToString(sum[:])[:codeLength]
}

func (s *Store) learn(names [][]byte) {
	defer s.abbreviations.learning.Store(false)
	if !s.saveNames(names) {
		time.Sleep(learnPause)
	}
}

func (s *Store) saveNames(names [][]byte) (ok bool) {
	s.finding <- struct{}{} // this too may wait for the register
	defer func() { <-s.finding }()
	known := s.glossary()
	var codes []string
	for _, name := range names {
		codes = append(codes, codeOf(name))
	}
	var b pgx.Batch
	var code string
	var name []byte
	saved := map[string]string{}
	b.Queue(saveCodes, codes, names)
	eachRow(b.Queue(readCodes, codes), []any{&code, &name}, func() error {
		saved[string(name)] = code
		return nil
	})
	if s.durably(context.Background(), &b) != nil || len(saved) == 0 {
		return false
	}
	for _, name := range names {
		saved[string(name)] += "" // so that one whose code is taken is not tried again
	}
	maps.Copy(saved, known.codes)
	s.abbreviations.latest.Store(&glossary{known.failovers, saved})
	return true
}
