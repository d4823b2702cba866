//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

// A plainStore is keelwright.Store's documentation turned into code, with no kindness added. It
// drops its fence as soon as it may, and writes nothing until Sync, so that a kill is a power cut.
type plainStore struct {
	service string

	syncing sync.Mutex
	file    *os.File

	mu        sync.Mutex
	unsynced  []byte
	held      map[keelwright.ID]step // the prepares
	locks     map[string]bool
	fence     map[keelwright.ID]keelwright.PartState // committed or vetoed
	registers map[keelwright.ID]keelwright.Register
	floors    map[uint64]uint32
	receipts  map[keelwright.ID]bool
	ledger    []step
	identity  uint64
}

// A step is one line of the store's file.
type step struct {
	Do      string
	Tx      keelwright.ID       `json:",omitzero"`
	Payload string              `json:",omitempty"`
	Roster  []byte              `json:",omitempty"`
	Raise   keelwright.Register `json:",omitzero"`
	Floors  []keelwright.Epoch  `json:",omitempty"`
	Store   uint64              `json:",omitempty"`
}

func openPlain(dir, service string) (store, error) {
	name := filepath.Join(dir, service+".jsonl")
	f, err := os.OpenFile(name, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	s := &plainStore{
		service: service, file: f, receipts: map[keelwright.ID]bool{},
		held: map[keelwright.ID]step{}, locks: map[string]bool{}, floors: map[uint64]uint32{},
		fence: map[keelwright.ID]keelwright.PartState{}, registers: map[keelwright.ID]keelwright.Register{},
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return s, errors.Join(f.Truncate(int64(bytes.LastIndexByte(data, '\n')+1)), readLines(name, s.apply))
}

func (s *plainStore) apply(st step) {
	switch st.Do {
	case "prepare":
		s.held[st.Tx] = st
		s.locks[parseOrder(st.Payload).key] = true
	case "commit", "abort":
		prepare, ok := s.held[st.Tx]
		if !ok {
			return
		}
		delete(s.held, st.Tx)
		delete(s.locks, parseOrder(prepare.Payload).key)
		if st.Do == "commit" {
			s.fence[st.Tx], s.receipts[st.Tx] = keelwright.PartCommitted, true
			s.ledger = append(s.ledger, step{Tx: st.Tx, Payload: prepare.Payload})
		}
	case "identify":
		s.identity = cmp.Or(s.identity, st.Store)
	case "veto":
		s.fence[st.Tx] = keelwright.PartVetoed
	case "raise":
		s.registers[st.Tx] = s.registers[st.Tx].Max(st.Raise)
	case "forget":
		for _, f := range st.Floors {
			s.floors[f.Series] = max(s.floors[f.Series], f.Number)
		}
		maps.DeleteFunc(s.fence, func(id keelwright.ID, _ keelwright.PartState) bool { return s.forgotten(id) })
		maps.DeleteFunc(s.registers, func(id keelwright.ID, _ keelwright.Register) bool {
			_, held := s.held[id]
			return !held && s.forgotten(id)
		})
	}
}

func (s *plainStore) forgotten(id keelwright.ID) bool {
	return id.Epoch().Number < s.floors[id.Epoch().Series]
}

func (s *plainStore) take(st step) error {
	line, err := json.Marshal(st)
	if err == nil {
		s.apply(st)
		s.unsynced = append(append(s.unsynced, line...), '\n')
	}
	return err
}

func (s *plainStore) lockAndTake(st step) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.take(st)
}

func (s *plainStore) Prepare(ctx context.Context, req keelwright.Request) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := parseOrder(string(req.Payload))
	switch _, held := s.held[req.Tx]; {
	case held || s.fence[req.Tx] == keelwright.PartCommitted:
		return nil
	case s.forgotten(req.Tx):
		return keelwright.ErrForgotten
	case s.fence[req.Tx] == keelwright.PartVetoed:
		return keelwright.ErrVetoed
	case s.locks[o.key]:
		return keelwright.ErrConflict
	}
	if err := obey(ctx, o, time.Sleep); err != nil {
		return err
	}
	return s.take(step{Do: "prepare", Tx: req.Tx, Payload: string(req.Payload), Roster: req.Roster})
}

func (s *plainStore) Recover(_ context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch prepare, held := s.held[part.Tx]; {
	case held:
		err := s.take(step{Do: "raise", Tx: part.Tx, Raise: raise})
		return keelwright.Record{State: keelwright.PartHeld, Roster: prepare.Roster, Register: s.registers[part.Tx]}, err
	case s.fence[part.Tx] == keelwright.PartCommitted:
		return keelwright.Record{State: keelwright.PartCommitted}, nil
	case s.forgotten(part.Tx):
		return keelwright.Record{}, keelwright.ErrForgotten
	}
	return keelwright.Record{State: keelwright.PartVetoed}, s.take(step{Do: "veto", Tx: part.Tx})
}

func (s *plainStore) Commit(_ context.Context, part keelwright.Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, held := s.held[part.Tx]; !held && s.fence[part.Tx] != keelwright.PartCommitted && !s.forgotten(part.Tx) {
		return keelwright.ErrLost
	}
	return s.take(step{Do: "commit", Tx: part.Tx})
}

func (s *plainStore) Confirm(_ context.Context, part keelwright.Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, held := s.held[part.Tx]; held {
		return keelwright.ErrConflict
	}
	switch {
	case s.receipts[part.Tx]:
		return nil
	case s.forgotten(part.Tx):
		return keelwright.ErrForgotten
	}
	return keelwright.ErrLost
}

func (s *plainStore) Abort(_ context.Context, part keelwright.Part) error {
	return s.lockAndTake(step{Do: "abort", Tx: part.Tx})
}

func (s *plainStore) Forget(_ context.Context, floors []keelwright.Epoch) error {
	return s.lockAndTake(step{Do: "forget", Floors: floors})
}

func (s *plainStore) Held(context.Context) (parts []keelwright.Part, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.held {
		parts = append(parts, keelwright.Part{Tx: id, Service: s.service})
	}
	return parts, nil
}

func (s *plainStore) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	err := errors.Join(s.lockAndTake(step{Do: "identify", Store: fresh}), s.Sync(ctx))
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.identity, err
}

// Sync only hands the steps to the kernel, which the audit never kills.
func (s *plainStore) Sync(context.Context) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.mu.Lock()
	data := s.unsynced
	s.unsynced = nil
	s.mu.Unlock()
	_, err := s.file.Write(data)
	return err
}

func (s *plainStore) entries(each func(keelwright.ID, string)) error {
	for _, st := range s.ledger {
		each(st.Tx, st.Payload)
	}
	return nil
}

// Close does not sync, since the interface gives the SDK no reason to think that anything will.
func (s *plainStore) Close() error { return s.file.Close() }
