package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

// Search returns the newest tries that match a filter. A client that stopped waiting reports no outcome, and the
// coordinator's report may not match the filter, so it asks what became of each such try. Each of those two rounds
// waits at most limit for a silent acceptor. The answers say who was silent.
func (c *Client) Search(ctx context.Context, f Filter, limit time.Duration) (Recent, []Answer[Recent]) {
	searching, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answers := c.Recent(searching, f)
	found := MergeRecent(answers)

	asking, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var wg sync.WaitGroup
	for i, d := range found.Newest {
		if d.Outcome == keelwright.Unknown.String() && d.ID != (keelwright.ID{}) {
			wg.Go(func() { found.Newest[i].adopt(Conclude(c.Transaction(asking, d.ID))) })
		}
	}
	wg.Wait()
	if f.Outcome == keelwright.Aborted.String() {
		found.Newest = slices.DeleteFunc(found.Newest, Decided.committed)
	}
	return found, answers
}

func (d Decided) committed() bool { return d.Outcome == keelwright.Committed.String() }

// adopt takes the acceptors' outcome, if they know it. The client's reason for giving up does not explain a commit.
func (d *Decided) adopt(v Verdict) {
	switch v.Outcome {
	case keelwright.Committed.String():
		d.Outcome, d.Cause, d.Service, d.Reason = v.Outcome, "", "", ""
	case keelwright.Aborted.String():
		d.Outcome = v.Outcome
		if v.Cause != "" {
			d.Cause, d.Service, d.Reason = v.Cause, v.Service, v.Reason
		}
	}
}

// Explain adds the reason for an abort from the record of its try, which may be nil. A closed epoch keeps no reasons.
func (v Verdict) Explain(try *Decided) Verdict {
	if try != nil && v.Outcome == keelwright.Aborted.String() && try.Outcome == v.Outcome && v.Service == "" && try.Cause != "" {
		v.Cause, v.Service, v.Reason = try.Cause, try.Service, try.Reason
	}
	return v
}
