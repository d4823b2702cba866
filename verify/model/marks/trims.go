package marks

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// Trims is a model of one acceptor's board, while processes serve a store one after another. Another acceptor may pass on any of
// their marks at any time, as if it were news. The board must keep the latest, or a backup from before that would be served.
type Trims struct {
	ByArrival bool // it drops the mark that came first, whether or not a later one has followed it
}

// Check explores every state.
func (r Trims) Check() error {
	type state struct {
		latest protocol.SeriesID // the writers are numbered in the order of the store's log
		board  []protocol.StoreMark
	}
	queue, seen, dropped := []state{{}}, map[string]bool{}, false
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		for writer := protocol.SeriesID(1); writer <= min(s.latest+1, identity.MarksPerState+2); writer++ {
			if slices.ContainsFunc(s.board, func(m protocol.StoreMark) bool { return m.Writer == writer }) {
				continue
			}
			posted := writer > s.latest // by the writer itself, who has found all the others
			board := append(slices.Clone(s.board), protocol.StoreMark{Writer: writer, State: protocol.Superseded})
			n := state{max(s.latest, writer), identity.Trim(board,
				func(w protocol.SeriesID) bool { return posted && w == writer }, func(protocol.StoreMark) bool { return posted || r.ByArrival })}
			if !slices.ContainsFunc(n.board, func(m protocol.StoreMark) bool { return m.Writer == n.latest }) {
				return fmt.Errorf("the latest mark is dropped, in %+v", n)
			}
			if dropped = dropped || len(n.board) <= len(s.board); !seen[fmt.Sprint(n)] {
				seen[fmt.Sprint(n)], queue = true, append(queue, n)
			}
		}
	}
	if !dropped {
		return errors.New("no mark is ever dropped")
	}
	return nil
}
