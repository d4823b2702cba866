package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// maxServicesBytes bounds what is read of the file. It has room for 100,000 services.
const maxServicesBytes = 16 << 20

// A servicesFile remembers each service that has connected, with the key that it last used. The
// profile names only those of the cluster's founding. Without this, one that was issued later and
// is down while the acceptors restart would seem not to exist, and its clients would be told that
// trying again cannot help. The other acceptors make up for a file that is lost.
type servicesFile struct {
	dir     *directory
	changed atomic.Bool // since it was saved

	mu   sync.Mutex
	keys map[string]string // by service
}

// readServices returns a usable value even with an error.
func readServices(dir *directory) (*servicesFile, error) {
	s := &servicesFile{dir: dir, keys: map[string]string{}}
	f, err := dir.fs.Open(dir.join(servicesName))
	if errors.Is(err, os.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	defer f.Close()
	found, err := io.ReadAll(io.LimitReader(f, maxServicesBytes))
	if err != nil {
		return s, err
	}
	line, _, _ := strings.Cut(string(found), "\n")
	if string(found) != withChecksum(line) {
		return s, errors.New("its checksum is wrong")
	}
	return s, json.Unmarshal([]byte(line), &s.keys)
}

// names leaves out a service that has been revoked as a holder, which is how an operator is rid of one.
func (s *servicesFile) names(revoked func(name, key string) bool) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.keys, revoked)
	return slices.Sorted(maps.Keys(s.keys))
}

// known is like names, but forgets none.
func (s *servicesFile) known(revoked func(name, key string) bool) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.keys)), func(name string) bool { return revoked(name, s.keys[name]) })
}

// met is like known, with their keys.
func (s *servicesFile) met(revoked func(name, key string) bool) (all []protocol.MetService) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.keys)) {
		if !revoked(name, s.keys[name]) {
			all = append(all, protocol.MetService{Name: name, Key: s.keys[name]})
		}
	}
	return all
}

// adopt takes another acceptor's word for a service, and reports false if that is revoked. A key that we have seen
// ourselves stays, unless it is of a holder that was revoked before the name was issued again.
func (s *servicesFile) adopt(m protocol.MetService, revoked func(name, key string) bool) bool {
	if revoked(m.Name, m.Key) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if key, known := s.keys[m.Name]; !known || revoked(m.Name, key) {
		s.keys[m.Name] = m.Key
		s.changed.Store(true)
	}
	return true
}

// isRevoked reports whether the next start will leave a service out.
func (s *servicesFile) isRevoked(name string, revoked func(name, key string) bool) bool {
	s.mu.Lock()
	key, ok := s.keys[name]
	s.mu.Unlock()
	return ok && revoked(name, key)
}

func (s *servicesFile) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.keys[name]
	return ok
}

// note is called in the acceptor's turns, so it leaves the disk to [servicesFile.follow].
func (s *servicesFile) note(who protocol.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range who.Services {
		if s.keys[name] != who.Key {
			s.keys[name] = who.Key
			s.changed.Store(true)
		}
	}
}

// follow saves what has changed a few times a second, and once more when ctx ends. Hundreds of
// services may connect at once, and a sync for each would compete with the log's.
func (s *servicesFile) follow(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(diskRetryInterval):
		}
		if s.changed.Swap(false) && s.save() != nil { // the log will have said that the disk has failed
			s.changed.Store(true)
		}
	}
	return nil
}

func (s *servicesFile) save() error {
	s.mu.Lock()
	line, err := json.Marshal(s.keys)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.dir.replaceFile(servicesName, []byte(withChecksum(string(line))))
}
