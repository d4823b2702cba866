package mysql

import (
	"sync"
	"time"
)

// A pace keeps a busy store's rounds apart, so that each serves several votes. A round costs the server about as much as a whole plain
// XA transaction, and is over too soon for votes to share it by chance. A store with one part at a time never waits. See journal/xa-cost.md.
type pace struct {
	parts  func() int // that are open or held
	enough chan struct{}

	// The rounds' mutex guards these.
	began  time.Time // the last round
	inVain int       // waits in a row that brought no caller
	hasty  time.Time // until when there are none
}

const (
	gapPerPart, longestGap = 2 * time.Millisecond, 20 * time.Millisecond
	enoughCallers          = 6

	// Parts that queue for one row come to their votes one at a time, and a wait would only keep the row for longer.
	mostInVain, hasteTime = 8, time.Second
)

func newPace(parts func() int) *pace { return &pace{parts: parts, enough: make(chan struct{}, 1)} }

func (p *pace) isEnough(callers int) bool { return callers >= min(enoughCallers, p.parts()) }

func (p *pace) noteCaller(callers int) {
	if p.isEnough(callers) && len(p.enough) == 0 {
		p.enough <- struct{}{}
	}
}

// gather comes before a round, and releases the mutex while it waits.
func (p *pace) gather(mu *sync.Mutex, callers func() int) {
	defer func() { p.began = time.Now() }()
	if len(p.enough) > 0 {
		<-p.enough
	}
	before, wait := callers(), min(gapPerPart*time.Duration(p.parts()-1), longestGap)-time.Since(p.began)
	if wait <= 0 || p.isEnough(before) || time.Now().Before(p.hasty) {
		return
	}
	mu.Unlock()
	select {
	case <-time.After(wait):
	case <-p.enough:
	}
	mu.Lock()
	if p.inVain++; callers() > before {
		p.inVain = 0
	} else if p.inVain == mostInVain {
		p.inVain, p.hasty = 0, time.Now().Add(hasteTime)
	}
}
