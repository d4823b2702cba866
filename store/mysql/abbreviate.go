package mysql

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"fmt"
	"slices"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// A roster that is too long for a part's name goes there with a hash in place of each service:
//
//	scope(4) id(36) length of the service(1) service  the roster's digest and tag(30) count(1) code(2)...
//
// keelwright_copy has a row for each service, which is committed before any part uses its code, and is never deleted.
// Those are read only while maintenance has the fence. An id certifies its roster, so two services may have one code.
const (
	rosterHead, rosterTail = len(protocol.Digest{}), len(identity.ClusterTag{})
	codeLength             = 2
	glossaryKey            = `'services'` // which is shorter than any part's
	maxGlossary            = 4096         // twice the services that a cluster can have
)

func codeOf(service string) string {
	sum := sha256.Sum256([]byte(service))
	return string(sum[:codeLength])
}

// servicesOf returns none unless the id certifies the roster.
func servicesOf(id keelwright.ID, roster []byte) []string {
	return protocol.Roster(roster[:max(len(roster)-rosterTail, 0)]).Services(protocol.IDFromBytes(id))
}

// A glossary has the services whose rows a replica has committed in one life of the server. After a failover those may be missing.
type glossary struct {
	mu    sync.Mutex
	life  string
	saved map[string]bool
}

func (g *glossary) hasAll(life string, services []string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return life == g.life && !slices.ContainsFunc(services, func(service string) bool { return !g.saved[service] })
}

func (g *glossary) add(life string, services []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if life != g.life || g.saved == nil {
		g.life, g.saved = life, map[string]bool{}
	}
	for _, service := range services {
		g.saved[service] = true
	}
}

// rowsFor returns those to add to a part's copy, and the services that they are for.
func (g *glossary) rowsFor(services []string) (rows string, _ []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.saved) >= maxGlossary {
		return "", nil
	}
	for _, service := range services {
		rows += fmt.Sprintf(`, (%s, X'%x', X'%x', X'%x')`, glossaryKey, codeOf(service), sha256.Sum256([]byte(service)), service)
	}
	return rows, services
}

// shortXID is that name, or "" if it does not fit.
func (s *Store) shortXID(req keelwright.Request, services []string) string {
	name := fmt.Sprintf("%s%s%c%s%s%s%c", s.shortScope, req.Tx[:], len(req.Service), req.Service,
		req.Roster[:rosterHead], req.Roster[len(req.Roster)-rosterTail:], len(services))
	for _, service := range services {
		name += codeOf(service)
	}
	return s.nameIfItFits(shortFormatID, name)
}

// parseShortXID takes such a name without its scope.
func parseShortXID(name string) (part keelwright.Part, abbreviation string, ok bool) {
	if name = name[copy(part.Tx[:], name):]; name == "" || len(name) < 2+int(name[0])+rosterHead+rosterTail {
		return part, "", false
	}
	part.Service, name = name[1:1+int(name[0])], name[1+int(name[0]):]
	end := rosterHead + rosterTail + 1 + codeLength*int(name[rosterHead+rosterTail])
	return part, name[:min(end, len(name))], end <= len(name)
}

// expand returns the roster that a part's name abbreviates, or nil if the glossary lacks one of its services.
func (s *Store) expand(ctx context.Context, conn *sql.Conn, id keelwright.ID, abbreviation string) ([]byte, error) {
	var code, service string
	meanings := map[string][]string{}
	err := read(ctx, conn, clean, s.flavor.impatiently(`SELECT xid, roster FROM keelwright_copy WHERE part = `+glossaryKey), []any{&code, &service}, func() {
		meanings[code] = append(meanings[code], service)
	})
	var complete func(start, codes string) []byte
	complete = func(start, codes string) []byte {
		if roster := []byte(start + abbreviation[rosterHead:][:rosterTail]); codes == "" && servicesOf(id, roster) != nil {
			return roster
		}
		for _, service := range meanings[codes[:min(len(codes), codeLength)]] {
			if roster := complete(fmt.Sprintf("%s%c%s", start, len(service), service), codes[codeLength:]); roster != nil {
				return roster
			}
		}
		return nil
	}
	return complete(abbreviation[:rosterHead], abbreviation[rosterHead+rosterTail+1:]), err
}
