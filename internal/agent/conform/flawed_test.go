package conform

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A flawed service keeps the contract in memory, but for one named mistake.
type flawed struct {
	flaw     string
	mu       sync.Mutex
	parts    map[part]message
	floors   map[string]int
	receipts map[part]bool
	counts   map[[2]string]int

	identity string

	committing sync.Mutex
	refused    atomic.Int64 // commits that found another running
}

// busyCommits is no flaw: a commit may fail if it meets another.
const busyCommits = "overlapping commits fail as busy"

type part struct{ Tx, Service string }

// A message has the fields of every request, of the test payload, and of a part's record.
type message struct {
	part
	Series                            string
	Epoch                             int
	Payload                           []byte
	Floors                            []message
	State, Roster, Promised, Accepted string
	Fresh                             string
	Key, Then                         string
	Stall                             time.Duration // in milliseconds
}

func decode(r *http.Request) (m message) {
	json.NewDecoder(r.Body).Decode(&m)
	json.Unmarshal(m.Payload, &m)
	return m
}

func newFlawed(flaw string) *flawed {
	return &flawed{flaw: flaw, parts: map[part]message{}, floors: map[string]int{}, receipts: map[part]bool{}, counts: map[[2]string]int{}}
}

func serve(t *testing.T, flaw string) string { return newFlawed(flaw).serve(t) }

func (s *flawed) serve(t *testing.T) string {
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return server.URL
}

func (s *flawed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m := decode(r)
	if r.URL.Path == "/commit" && s.flaw == busyCommits {
		if !s.committing.TryLock() {
			s.refused.Add(1)
			http.Error(w, "busy", http.StatusInternalServerError)
			return
		}
		defer s.committing.Unlock()
		time.Sleep(20 * time.Millisecond)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var reply any
	switch r.URL.Path {
	case "/prepare":
		reply = map[string]string{"vote": s.prepare(m)}
	case "/commit":
		reply = message{State: s.commit(m)}
	case "/abort":
		if p := s.find(m); p.State == "held" && s.flaw == "abort drops the register" {
			delete(s.parts, m.part)
		} else if p.State == "held" {
			s.set(p, "vetoed")
		}
	case "/recover":
		reply = s.recover(m)
	case "/held":
		held := []part{}
		for _, p := range s.parts {
			if p.State == "held" {
				held = append(held, p.part)
			}
		}
		reply = map[string]any{"held": held}
	case "/forget":
		s.forget(m.Floors)
	case "/identity":
		if s.identity == "" || s.flaw == "the identity is not kept" {
			s.identity = m.Fresh
		}
		reply = map[string]string{"identity": s.identity}
	case "/state":
		state := s.find(m).State
		if s.receipts[m.part] || state == "forgotten" && s.flaw == "a floor passes for a commit" {
			state = "committed"
		}
		reply = message{State: state}
	case "/count":
		reply = map[string]int{"count": s.counts[[2]string{m.Service, m.Key}]}
	}
	json.NewEncoder(w).Encode(reply)
}

func (s *flawed) find(m message) message {
	if p, ok := s.parts[m.part]; ok {
		return p
	}
	if m.State = "new"; m.Epoch < s.floors[m.Series] && s.flaw != "no floor" {
		m.State = "forgotten"
	}
	return m
}

func (s *flawed) set(p message, state string) message {
	p.State = state
	s.parts[p.part] = p
	return p
}

// sleep lets other calls in meanwhile, if it should.
func (s *flawed) sleep(d time.Duration, unlocked bool) {
	if unlocked {
		s.mu.Unlock()
		defer s.mu.Lock()
	}
	time.Sleep(d)
}

func (s *flawed) prepare(m message) string {
	switch state := s.find(m).State; {
	case state == "held", state == "committed" && s.flaw != "no fence":
		return "prepared"
	case state == "forgotten", state == "vetoed" && s.flaw != "prepare ignores a veto":
		return state
	}
	for _, p := range s.parts {
		if p.State == "held" && p.Service == m.Service && p.Key == m.Key && s.flaw != "no locks" {
			return "conflict"
		}
	}
	if m.Stall > 0 && s.flaw != "the handler does not stall" {
		careless := s.flaw == "prepare is not atomic" || strings.HasPrefix(s.flaw, "a stalled prepare misses")
		s.sleep(m.Stall*time.Millisecond, s.flaw != "the handler runs with the record locked")
		if m.Stall = 0; !careless {
			return s.prepare(m)
		}
		if _, recorded := s.parts[m.part]; recorded && s.flaw == "a stalled prepare misses the floor" {
			return "conflict" // it looks at the record again, but not at the floor
		}
	}
	if m.Then == "prepare" || m.Then == "fail" && s.flaw == "a failure keeps its lock" {
		s.set(m, "held")
	}
	return map[string]string{"prepare": "prepared", "decline": "declined"}[m.Then]
}

func (s *flawed) commit(m message) string {
	switch p := s.find(m); {
	case p.State == "held":
		if s.flaw == "commit is not atomic" {
			s.sleep(5*time.Millisecond, true)
		}
		s.counts[[2]string{p.Service, p.Key}]++
		return s.set(p, "committed").State
	case p.State == "committed", p.State == "forgotten":
		return p.State
	case s.flaw == "a lost part passes for committed":
		return "committed"
	}
	return "lost"
}

func (s *flawed) recover(m message) message {
	switch p := s.find(m); p.State {
	case "new":
		return s.set(p, "vetoed")
	case "held":
		p.Promised, p.Accepted = max(p.Promised, m.Promised), max(p.Accepted, m.Accepted)
		if s.flaw == "registers fall" {
			p.Promised, p.Accepted = m.Promised, m.Accepted
		}
		return s.set(p, "held")
	default:
		return p
	}
}

func (s *flawed) forget(floors []message) {
	for _, floor := range floors {
		if floor.Epoch > s.floors[floor.Series] || s.flaw == "floors fall" {
			s.floors[floor.Series] = floor.Epoch
		}
	}
	for _, p := range s.parts {
		if p.Epoch < s.floors[p.Series] && (p.State != "held" || s.flaw == "forget drops what is held") {
			s.receipts[p.part] = p.State == "committed" && s.flaw != "no receipts"
			delete(s.parts, p.part)
		}
	}
}
