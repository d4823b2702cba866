package workerpool

// A store that calls a database blocks in every job. Passing the active worker's place along would then start
// the jobs one after another, each after a thread had been woken, with every sync behind them. And the loop would
// stop listening, in wait for a report that comes only when the database has answered. So once blockingJobs in a
// row have announced a wait, each goes straight to a worker of its own, until one does not.
const blockingJobs = 32

// noteWait counts a job that has run. It is called with the lock held.
func (p *Pool[J]) noteWait(x *Context) {
	switch {
	case x.isSync:
	case x.announcedWait() && !x.detached:
		p.blocked = min(p.blocked+1, blockingJobs)
	default:
		p.blocked = 0
	}
}

// add queues a job, or starts it if it is expected to block. It is called with the lock held.
func (p *Pool[J]) add(j J) {
	if p.blocked < blockingJobs || j.Context().isSync {
		p.queue = append(p.queue, j)
		return
	}
	p.solo = max(p.solo-1, 0)
	if p.idleAlone > 0 {
		p.idleAlone--
		p.alone <- j
		return
	}
	p.workers.Go(func() {
		for p.runAlone(j) {
			select {
			case j = <-p.alone:
			case <-p.ctx.Done():
				return
			}
		}
	})
}

// runAlone runs and reports one job, and says whether the worker should wait for another. If no worker is
// active it takes that place for the report, so that the sync which follows wakes nobody.
func (p *Pool[J]) runAlone(j J) (stay bool) {
	p.run(j)
	p.mu.Lock()
	if p.noteWait(j.Context()); !j.Context().detached {
		p.finished = append(p.finished, j)
	}
	active := p.state == vacant
	if active {
		p.state = reporting
	}
	p.mu.Unlock()
	p.report()
	p.mu.Lock()
	defer p.mu.Unlock()
	if active && len(p.queue) == 0 {
		p.state = vacant
	} else if active {
		p.state = working
		p.mu.Unlock()
		p.work(false)
		p.mu.Lock()
	}
	if stay = p.idleAlone < maxIdle; stay {
		p.idleAlone++
	}
	return stay
}
