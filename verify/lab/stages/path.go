package main

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// A path is when a transaction passed each point on its way through the service that voted last.
type path struct {
	submit, firstLock, lock, vote, told history.Time

	last  history.Service
	parts int
}

// read returns the measured window's transactions, quickest first.
func read(dir string, run *history.Run) (paths []path, err error) {
	h, err := history.Open(filepath.Join(dir, "history"))
	if err != nil {
		return nil, err
	}
	err = h.Transactions(1, func(_ int, events []history.Event) {
		if p := pathOf(events); p.submit >= run.Start && p.submit < run.End && p.lock != 0 && p.told != 0 {
			paths = append(paths, p)
		}
	})
	if err == nil && len(paths) == 0 {
		err = errors.New("no transaction was voted on and answered after the warm-up")
	}
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(a.told-a.submit, b.told-b.submit) })
	return paths, err
}

func pathOf(events []history.Event) (p path) {
	locks := map[history.Service]history.Time{}
	for _, e := range events {
		switch e.Kind {
		case history.Submit:
			p.submit, p.parts = e.At, len(e.Services)
		case history.Lock:
			locks[e.Service], p.firstLock = e.At, cmp.Or(p.firstLock, e.At)
		case history.Vote:
			if at, first := locks[e.Service]; first {
				p.lock, p.vote, p.last = at, e.At, e.Service
				delete(locks, e.Service)
			}
		case history.Told:
			p.told = e.At
			return p
		}
	}
	return p
}
