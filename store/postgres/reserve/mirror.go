package reserve

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
)

// A mirror is what the log says, up to some batch: the held parts, the fence and the floors. It saves the
// server a row and an index entry for each part. It may be out of date, which batch.sql checks, but it has
// only what is durable.
type mirror struct {
	seen, token int64 // the last row of the log that it has
	behind      bool  // the log is known to have more
	entries     int64 // a count of the rows and parts that it has taken in

	held     map[keelwright.Part]*reservation
	claims   map[keelwright.Part][]string           // of held parts from the log, those that the program may lack; nil until that is known
	fence    map[keelwright.Epoch]map[fenceKey]bool // true for a commit, and false for a veto
	floors   map[uint64]uint32                      // by series
	services map[string]uint32                      // numbered, so that the garbage collector need not scan the fence
}

// A fenceKey names a part within its epoch.
type fenceKey struct {
	digest  [24]byte
	service uint32
}

// A reservation is what is saved for a held part. Its details and effects never change once it is held.
type reservation struct {
	details []byte   // the register and the roster
	effects []byte   // JSON
	names   []string // of the effects; nil if they were read from the log, until they are needed

	batch int64 // the latest that wrote it
	entry int64 // the mirror's count at that time
}

func newMirror() *mirror {
	return &mirror{behind: true, held: map[keelwright.Part]*reservation{}, claims: map[keelwright.Part][]string{},
		fence: map[keelwright.Epoch]map[fenceKey]bool{}, floors: map[uint64]uint32{}, services: map[string]uint32{}}
}

// The mirror's answers, which are never changed.
var (
	answerHeld      = &answer{Is: isHeld}
	answerCommitted = &answer{Is: isCommitted}
	answerVetoed    = &answer{Is: isVetoed}
	answerForgotten = &answer{Is: isForgotten}
	answerAbsent    = &answer{Is: isAbsent}
)

// look says what has become of a part, and returns its reservation if it is held.
func (m *mirror) look(part keelwright.Part) (*answer, *reservation) {
	if r := m.held[part]; r != nil {
		return answerHeld, r
	}
	epoch := part.Tx.Epoch()
	if m.forgotten(epoch) {
		return answerForgotten, nil
	}
	switch committed, ended := m.fence[epoch][m.key(part)]; {
	case committed:
		return answerCommitted, nil
	case ended:
		return answerVetoed, nil
	}
	return answerAbsent, nil
}

func (m *mirror) forgotten(epoch keelwright.Epoch) bool { return epoch.Number < m.floors[epoch.Series] }

func (m *mirror) key(part keelwright.Part) fenceKey {
	service, ok := m.services[part.Service]
	if !ok {
		service = uint32(len(m.services))
		m.services[part.Service] = service
	}
	return fenceKey{[24]byte(part.Tx[epochBytes:]), service}
}

// epochBytes is the length of the epoch with which an id begins.
const epochBytes = 12

func (m *mirror) hold(part keelwright.Part, r *reservation, batch int64) {
	m.entries++
	r.batch, r.entry = batch, m.entries
	m.held[part] = r
}

// end records a commit or a veto.
func (m *mirror) end(part keelwright.Part, committed bool) {
	m.entries++
	delete(m.held, part)
	epoch := part.Tx.Epoch()
	if m.forgotten(epoch) {
		return
	}
	ended := m.fence[epoch]
	if ended == nil {
		ended = map[fenceKey]bool{}
		m.fence[epoch] = ended
	}
	ended[m.key(part)] = committed
}

func (m *mirror) forget(floors []keelwright.Epoch) {
	if len(floors) == 0 {
		return
	}
	for _, floor := range floors {
		m.floors[floor.Series] = max(m.floors[floor.Series], floor.Number)
	}
	for epoch := range m.fence {
		if m.forgotten(epoch) {
			delete(m.fence, epoch)
		}
	}
}

// undeclaredClaims returns what [undeclaredClaim] does for each claim of a held part that the program lacks.
func (m *mirror) undeclaredClaims(p *program) (all []string) {
	for part, names := range m.claims {
		r := m.held[part]
		if r != nil && names == nil {
			var uses map[string]json.RawMessage
			_ = json.Unmarshal(r.effects, &uses) // the server wrote it, and check reports any error
			for name := range uses {
				if strings.HasPrefix(name, "claim ") && p.named[name] == nil {
					names = append(names, undeclaredClaim(name))
				}
			}
			m.claims[part] = names
		}
		if r == nil || names == nil {
			delete(m.claims, part)
		} else {
			all = append(all, names...)
		}
	}
	return all
}

// appendDetails joins a register, whose strings have no zero byte, and a roster.
func appendDetails(out []byte, register keelwright.Register, roster []byte) []byte {
	out = append(append(out, register.Promised...), 0)
	out = append(append(out, register.Accepted...), 0)
	return append(out, roster...)
}

func splitDetails(details []byte) (_ keelwright.Register, roster []byte) {
	promised, rest, _ := bytes.Cut(details, []byte{0})
	accepted, roster, _ := bytes.Cut(rest, []byte{0})
	return keelwright.Register{Promised: string(promised), Accepted: string(accepted)}, roster
}

// check fills in the names of the effects, and makes sure that the program has them all.
func (r *reservation) check(p *program) error {
	if r.names != nil {
		return nil
	}
	var uses map[string][][]any
	if err := json.Unmarshal(r.effects, &uses); err != nil {
		return fmt.Errorf("reading what the part has reserved: %w", err)
	}
	delete(uses, settingsKey)
	names := make([]string, 0, len(uses))
	for name, each := range uses {
		e := p.named[name]
		if e == nil {
			return fmt.Errorf("the part was reserved with a declaration that this replica does not have: %s", name)
		}
		if e.Custom != nil && len(each) > 0 { // one replica wrote them all
			if err := e.checkUse(each[0]); err != nil {
				return err
			}
		}
		names = append(names, name)
	}
	r.names = names
	return nil
}
