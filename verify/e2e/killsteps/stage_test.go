package killsteps

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/ops/provision"
)

// The processes.
const (
	coordinator = "acceptor-0"
	second      = "acceptor-1"
	third       = "acceptor-2"
	vessel      = "vessel"
	yard        = "yard"
	customs     = "customs"
	client      = "client"
)

var (
	acceptors = []string{coordinator, second, third}
	services  = []string{vessel, yard, customs}
)

// patience only ends a test that hangs before anything was killed.
const patience = 30 * time.Second

// A stage is a new cluster, with its participants and a client.
type stage struct {
	*testing.T
	folder provision.Folder
	alive  map[string]*process
	far    bool // the acceptors are far enough apart for votes to take the direct path
}

type process struct {
	*subprocess.Process
	in  *json.Encoder
	out *json.Decoder
}

func newStage(t *testing.T, far bool) *stage {
	s := &stage{t, provision.Folder(t.TempDir()), map[string]*process{}, far}
	must(provision.Create(s.folder, must(localcluster.FreeAddresses(len(acceptors))), config.ServerSettings{Services: services}))
	for _, name := range slices.Concat(acceptors, services) {
		s.start(name)
	}
	inspector := must(admin.NewClient(must(config.Load(s.folder.Admin()))))
	s.await(time.Now().Add(patience), "everybody to connect", func() bool {
		return !slices.ContainsFunc(inspector.Status(t.Context()), func(a admin.Answer[admin.Status]) bool {
			return a.View == nil || !a.View.Serving ||
				slices.ContainsFunc(a.View.Peers, func(p admin.Peer) bool { return !p.Reachable }) ||
				slices.ContainsFunc(a.View.Services, func(s admin.Service) bool { return !s.Connected })
		})
	})
	// An acceptor that joined late is not unrestarted in the first series, and its acceptances count for less.
	s.await(time.Now().Add(patience), "a series in which every acceptor is unrestarted", func() bool {
		series, view := fmt.Sprintf("%016x", s.state(second).FullSeries), inspector.Status(t.Context())[0].View
		return view != nil && strings.HasPrefix(view.Epoch, series)
	})
	s.start(client)
	return s
}

func (s *stage) start(name string) {
	var log bytes.Buffer
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(os.Environ(), nameVariable+"="+name, folderVariable+"="+string(s.folder), farVariable+"="+strconv.FormatBool(s.far), "GOMAXPROCS=2", "GORACE=halt_on_error=1")
	cmd.Stderr = &log
	in, out := json.NewEncoder(must(cmd.StdinPipe())), json.NewDecoder(must(cmd.StdoutPipe()))
	s.alive[name] = &process{must(subprocess.Start(cmd, subprocess.Options{Name: name})), in, out}
	s.Cleanup(func() {
		if s.alive[name] != nil {
			s.kill(name)
		}
		if s.Failed() && log.Len() > 0 {
			s.Logf("%s:\n%s", name, &log)
		}
	})
}

// kill sends SIGKILL to all the processes before it waits for any.
func (s *stage) kill(names ...string) {
	for _, name := range names {
		s.alive[name].Signal(syscall.SIGKILL)
	}
	for _, name := range names {
		if state := s.alive[name].State(); state.Exited() {
			s.Errorf("%s had already ended: %v", name, state)
		}
		delete(s.alive, name)
	}
}

func (s *stage) ask(name string, r request) (answer state) {
	s.Helper()
	p := s.alive[name]
	if p.in.Encode(r) != nil || p.out.Decode(&answer) != nil {
		s.Fatalf("%s does not answer", name)
	}
	return answer
}

func (s *stage) state(name string) state { return s.ask(name, request{}) }

func (s *stage) await(deadline time.Time, what string, done func() bool) {
	s.Helper()
	for {
		ok := done()
		if time.Now().After(deadline) {
			s.Fatalf("waited too long for %s", what)
		} else if ok {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// arrival waits for a message to reach its gate, and returns its encoding.
func (s *stage) arrival(h hop) (envelope []byte) {
	s.Helper()
	s.await(time.Now().Add(patience), h.From+"'s "+h.Kind+" to reach "+h.To, func() bool {
		for _, l := range s.state(h.To).Waiting {
			if l.Hop == h {
				envelope = l.Envelope
			}
		}
		return envelope != nil
	})
	return envelope
}

// disksWith counts the acceptors whose log files contain a record.
func (s *stage) disksWith(record []byte) (n int) {
	for _, name := range acceptors {
		if slices.ContainsFunc(must(filepath.Glob(s.folder.Join(name, "data", "log", "*"))), func(path string) bool {
			data, _ := os.ReadFile(path) // a spare segment may be renamed meanwhile
			return bytes.Contains(data, record)
		}) {
			n++
		}
	}
	return n
}
