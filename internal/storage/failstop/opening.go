package failstop

import "sync"

// Pebble's Open writes a new manifest and a new options file, and waits for eight syncs in a row to
// put them in place. None of them makes any data durable, yet a restarted process answers nobody
// meanwhile, and on a disk that needs 300 ms for each they use up half of the five seconds within which
// locks must be released.
//
// So while Open runs, only the creating and writing of those files reaches the disk. Nothing refers to
// them yet. The steps that put them in place (syncs, markers, renames and removals) are queued, and
// carried out in their order once Open has returned. Every later change waits for the last of them.
// A crash therefore leaves what a crash inside Open could have left, but for a file that Pebble ignores.

// An opening holds the steps that Pebble's Open has left for later. Before it begins and after it
// ends, every step is carried out by its caller.
type opening struct {
	mu      sync.Mutex
	active  bool
	steps   []func() error
	carrier sync.WaitGroup // of the goroutine that carries out the steps
}

func (o *opening) begin() { o.active = true }

// postpone queues a step, or after the opening runs it behind those queued. The error of a queued
// step is lost, so a step that fails must stop the file system.
func (o *opening) postpone(step func() error) error {
	return o.overtake(func() error {
		if !o.active {
			return step()
		}
		o.steps = append(o.steps, step)
		return nil
	})
}

// overtake runs a step ahead of those queued, or after the opening behind them.
func (o *opening) overtake(step func() error) error {
	o.mu.Lock()
	if o.active {
		defer o.mu.Unlock()
		return step()
	}
	o.mu.Unlock()
	o.carrier.Wait()
	return step()
}

// end starts to carry out the queued steps.
func (o *opening) end() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.active {
		return
	}
	steps := o.steps
	o.active, o.steps = false, nil
	o.carrier.Go(func() {
		for _, step := range steps {
			_ = step()
		}
	})
}

// finish ends the opening, and waits for its last step.
func (o *opening) finish() {
	o.end()
	o.carrier.Wait()
}
