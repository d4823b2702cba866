package workerpool

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister]. It is for the goroutine that makes the contexts.
func (p *Pool[J]) ListHot(s *spare.HotSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	spare.Hot(s, p)
	spare.HotStart(s, p.room)
	spare.HotStart(s, p.finished)
	spare.HotMethods(s, p.Lender)
	p.contexts.ListHot(s)
	spare.HotFunc(s, p.borrower)
	spare.HotFunc(s, p.run)
	spare.HotFunc(s, p.report)
}
