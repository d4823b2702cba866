// Command stages reads a finished run of the lab, and says where the time of a median booking went, and of one at the p99.
//
//	go run ./verify/lab/stages DIR
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A path is when a transaction passed each point on its way through the service that voted last.
type path struct{ submit, lock, vote, told history.Time }

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: stages DIR")
	}
	paths, err := read(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(a.told-a.submit, b.told-b.submit) })
	n := len(paths)
	fmt.Printf("ms to lock+vote+told: p50 %s, p99 %s\n", means(paths[n*45/100:n*55/100+1]), means(paths[n*985/1000:n*995/1000+1]))
}

// read leaves out the warm-up.
func read(dir string) (paths []path, err error) {
	h, err := history.Open(filepath.Join(dir, "history"))
	if err != nil {
		return nil, err
	}
	first := history.Never
	err = h.Transactions(1, func(_ int, events []history.Event) {
		if p := pathOf(events); p.submit != 0 && p.lock != 0 && p.told != 0 {
			paths, first = append(paths, p), min(first, p.submit)
		}
	})
	paths = slices.DeleteFunc(paths, func(p path) bool { return time.Duration(p.submit-first) < scenario.WarmUp })
	if err == nil && len(paths) == 0 {
		err = errors.New("no transaction was voted on and answered after the warm-up")
	}
	return paths, err
}

func pathOf(events []history.Event) (p path) {
	locks := map[history.Service]history.Time{}
	for _, e := range events {
		switch e.Kind {
		case history.Submit:
			p.submit = e.At
		case history.Lock:
			locks[e.Service] = e.At
		case history.Vote:
			if at, first := locks[e.Service]; first {
				p.lock, p.vote = at, e.At
				delete(locks, e.Service)
			}
		case history.Told:
			p.told = e.At
			return p
		}
	}
	return p
}

func means(paths []path) string {
	var toLock, toVote, toTold history.Time
	for _, p := range paths {
		toLock, toVote, toTold = toLock+p.lock-p.submit, toVote+p.vote-p.lock, toTold+p.told-p.vote
	}
	unit := float64(len(paths)) * float64(time.Millisecond)
	return fmt.Sprintf("%.1f+%.1f+%.1f", float64(toLock)/unit, float64(toVote)/unit, float64(toTold)/unit)
}
