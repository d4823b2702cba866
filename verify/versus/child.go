package main

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"os"
	"os/signal"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	childArgument = "child"
	maxQueueing   = time.Second     // a booking that cannot start by then fails
	timeout       = 5 * time.Second // for one that has started
	startLimit    = 2 * time.Minute
)

// An order tells a child process what to be: the client if it has primers, and otherwise a service.
type order struct {
	Settings   settings
	System     string
	Service    int
	Profile    string   // its own, if the system has a cluster
	Databases  []string // by service
	Addresses  []string // by service, if they listen
	CPUProfile string
	Primers    []booking
}

func (o order) system() system            { return systems[o.System] }
func (o order) database() string          { return o.Databases[o.Service] }
func (o order) address() string           { return o.Addresses[o.Service] }
func (o order) connections(usual int) int { return cmp.Or(o.Settings.Handlers, usual) }

// A load is the bookings of one rate.
type load struct {
	Start   time.Time
	Plan    []booking
	Callers int // if there are any, each makes one booking after another, and the plan's times do not count
}

type outcome uint8

const (
	failed outcome = iota // it is in no service, and never will be
	committed
	unknown
)

type answer struct {
	Outcome outcome
	Due, At time.Duration // from the start of the warm-up
	Error   string
}

// A booker makes one booking, with whatever retries its system advises.
type booker func(context.Context, booking) (outcome, error)

// child reads its order from a pipe. The client then reads loads, and writes the answers to each.
func child() error {
	in, out := gob.NewDecoder(os.NewFile(3, "orders")), gob.NewEncoder(os.NewFile(4, "reports"))
	var o order
	if err := in.Decode(&o); err != nil {
		return err
	}
	if o.CPUProfile != "" {
		if err := profileUntilStopped(o.CPUProfile); err != nil {
			return err
		}
	}
	if o.Primers == nil {
		return o.system().serve(o)
	}
	book, err := o.system().dial(o)
	if err != nil {
		return err
	}
	answers, err := prime(book, o.Primers)
	if err != nil {
		return err
	}
	for {
		var l load
		if err := errors.Join(out.Encode(answers), in.Decode(&l)); err != nil {
			return err
		}
		if start := time.Now().Add(time.Until(l.Start)); l.Callers > 0 {
			answers = loop(book, l, start, o.Settings.Warmup+o.Settings.Duration)
		} else {
			answers = offer(book, l.Plan, start, o.Settings.MaxActive)
		}
	}
}

func profileUntilStopped(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	stopped := make(chan os.Signal, 1)
	signal.Notify(stopped, syscall.SIGTERM)
	go func() {
		<-stopped
		pprof.StopCPUProfile()
		os.Exit(0)
	}()
	return pprof.StartCPUProfile(file)
}

// prime commits one booking, and then the rest in bursts.
func prime(book booker, plan []booking) ([]answer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), startLimit)
	defer cancel()
	answers, errs := make([]answer, len(plan)), make([]error, len(plan))
	var burst sync.WaitGroup
	for i, b := range plan {
		burst.Go(func() {
			for {
				if answers[i].Outcome, errs[i] = book(ctx, b); answers[i].Outcome != failed || ctx.Err() != nil {
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
		if i%32 == 0 {
			burst.Wait()
		}
	}
	burst.Wait()
	return answers, cmp.Or(errs...)
}

// offer starts each booking when it is due, whatever has become of the others.
func offer(book booker, plan []booking, start time.Time, maxActive int) []answer {
	var all sync.WaitGroup
	answers, active := make([]answer, len(plan)), make(chan struct{}, maxActive)
	for i, b := range plan {
		sleepUntil(start.Add(b.Due))
		all.Go(func() {
			select {
			case active <- struct{}{}:
				answers[i] = timed(book, b, start, b.Due)
				<-active
			case <-time.After(maxQueueing):
				answers[i] = answer{failed, b.Due, time.Since(start), "the client had too many under way"}
			}
		})
	}
	all.Wait()
	return answers
}

// loop returns the answers to as many of the bookings as the callers reached.
func loop(book booker, l load, start time.Time, length time.Duration) []answer {
	var all sync.WaitGroup
	var next atomic.Int64
	answers := make([]answer, len(l.Plan))
	sleepUntil(start)
	for range l.Callers {
		all.Go(func() {
			for time.Since(start) < length {
				i := int(next.Add(1)) - 1
				if i >= len(answers) {
					return
				}
				answers[i] = timed(book, l.Plan[i], start, time.Since(start))
			}
		})
	}
	all.Wait()
	return answers[:min(int(next.Load()), len(answers))]
}

func timed(book booker, b booking, start time.Time, due time.Duration) answer {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result, err := book(ctx, b)
	a := answer{Outcome: result, Due: due, At: time.Since(start)}
	if err != nil {
		a.Error = err.Error()
	}
	return a
}

// atOnce calls f for all the parts of a booking together.
func atOnce(b booking, f func(i int, p part) error) error {
	errs := make([]error, len(b.Parts))
	var all sync.WaitGroup
	for i, p := range b.Parts {
		all.Go(func() { errs[i] = f(i, p) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// A caller sends one service its payload.
type caller func(ctx context.Context, service int, payload []byte) error

// inTurn calls each service of a booking, until one fails.
func (call caller) inTurn(ctx context.Context, b booking) error {
	for _, p := range b.Parts {
		if err := call(ctx, p.Service, payload(b, p)); err != nil {
			return err
		}
	}
	return nil
}
