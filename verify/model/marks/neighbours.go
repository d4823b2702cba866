package marks

import (
	"errors"
	"fmt"
	"strings"
)

// Neighbours is a model of two services in one store. One has died, with a commit that no mark covers. The other's floor is due to
// pass that. The store may go back to any earlier state at any time, and the first service must never be served without its commit.
type Neighbours struct {
	FloorUnchecked  bool // the floor does not wait until the neighbour has looked for the commit
	LossUnnoted     bool // the neighbour leaves no note of a loss
	CheckedOnlyOnce bool // its look still counts when the mark that followed it has been lost
}

// What the store's log may have.
const commitRecord, lossNote, neighboursMark, floorRecord = "c", "n", "m", "f"

type shared struct {
	log     string
	checked bool // as the acceptors have it
}

func (s shared) has(record string) bool { return strings.Contains(s.log, record) }

func (s shared) with(record string) shared {
	if !s.has(record) {
		s.log += record
	}
	return s
}

// Check explores every state.
func (r Neighbours) Check() error {
	start := shared{log: commitRecord}
	queue, seen, prunedAfterALoss := []shared{start}, map[shared]bool{start: true}, false
	visit := func(s shared) {
		if !seen[s] {
			seen[s], queue = true, append(queue, s)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if !s.has(commitRecord) && s.has(floorRecord) {
			if prunedAfterALoss = true; !s.has(lossNote) {
				return fmt.Errorf("a neighbour's floor hides a loss, in %+v", s)
			}
		}
		for end := range len(s.log) {
			restored := shared{log: s.log[:end]}
			restored.checked = s.checked && (r.CheckedOnlyOnce || restored.has(neighboursMark))
			visit(restored)
		}
		if s.has(commitRecord) || s.has(lossNote) || r.LossUnnoted {
			visit(shared{s.with(neighboursMark).log, true})
		} else {
			visit(s.with(lossNote))
		}
		if s.checked || r.FloorUnchecked {
			visit(s.with(floorRecord))
		}
	}
	if !prunedAfterALoss {
		return errors.New("one service's loss stops the other's pruning")
	}
	return nil
}
