// Command waits is scaffolding for scripts/trials/slices. It prints the waits in given spans of a run.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A path is when a transaction passed each point on its way through the service that voted last.
type path struct{ submit, lock, vote, told history.Time }

func main() {
	paths, err := read(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(a.submit, b.submit) })
	for _, arg := range os.Args[2:] { // from,to,from,to,...
		var all []path
		var each []string
		for span := range slices.Chunk(strings.Split(arg, ","), 2) {
			at := func(s string) int {
				t, _ := strconv.ParseInt(s, 10, 64)
				i, _ := slices.BinarySearchFunc(paths, history.Time(t), func(p path, t history.Time) int { return cmp.Compare(p.submit, t) })
				return i
			}
			if some := slices.Clone(paths[at(span[0]):at(span[1])]); len(some) > 0 {
				byWait(some)
				each, all = append(each, fmt.Sprintf("%.1f", quantile(some, 990))), append(all, some...)
			}
		}
		if byWait(all); len(all) == 0 {
			fmt.Println("none")
			continue
		}
		n := len(all)
		fmt.Printf("%.1f %.1f [%s] %s\n", quantile(all, 500), quantile(all, 990), strings.Join(each, " "), means(all[n*985/1000:n*995/1000+1]))
	}
}

func byWait(paths []path) {
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(a.told-a.submit, b.told-b.submit) })
}

func quantile(paths []path, permille int) float64 {
	p := paths[len(paths)*permille/1000]
	return float64(p.told-p.submit) / 1e6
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
