package retention

import "github.com/keelwright/keelwright/internal/protocol"

// Reached returns the highest number marked by the given time.
func Reached(marks []protocol.Mark, by protocol.Time) (below uint32) {
	for _, m := range marks {
		if m.At > by {
			break
		}
		below = m.Below
	}
	return below
}

// Above drops the marks that say nothing about epochs from n on.
func Above(marks []protocol.Mark, n uint32) []protocol.Mark {
	for len(marks) > 0 && marks[0].Below <= n {
		marks = marks[1:]
	}
	return marks
}
