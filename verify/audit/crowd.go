//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These scenarios reach the code that only load turns on: an acceptor's second thread, and the coalescing
// of messages with its sole coordinator. The acceptors' metrics must show that they did.
var loadScenarios = []scenario{
	{"second-thread", settings{Rate: 1000, Threads: 4, Habits: habits{Unsaved: true}, MustSee: []string{"faults on a second thread", "ms on a survivor's second thread"}}, secondThread},
	{"crowd", crowded(settings{}), hurtSoleCoordinator},
	{"crowd-5", crowded(settings{Acceptors: 5}), hurtSoleCoordinator},
	{"crowd-sockets", withSockets(crowded(settings{})), onSeveralSockets(hurtSoleCoordinator)},
	{"crowd-sockets-steps-6", withSockets(inZones(6, crowded(settings{Habits: withBookings.Habits, MustSee: withBookings.MustSee}))), onSeveralSockets(hurtSoleCoordinator)},
	{"crowd-sockets-slow", withSockets(settings{Stores: crowded(settings{}).Stores}), onSeveralSockets(slowSoleCoordinator)},
	{"crowd-steps", crowded(settings{Habits: withBookings.Habits, MustSee: withBookings.MustSee}), hurtSoleCoordinator},
}

// crowded has more services than the 48 that coalescing takes.
func crowded(s settings) settings {
	s.Threads, s.Stores = 2, map[string]string{}
	for i := range 64 {
		s.Stores[fmt.Sprintf("service-%02d", i)] = "embedded"
	}
	return s.seeing("sole coordinators killed", "sole coordinators paused", "sole coordinators isolated")
}

// spinner is the role that makes the machine look short of CPU.
const spinner = "spinner"

// spin keeps a thread runnable for each processor. They run only when nothing else would, and so starve nobody.
func spin(ctx context.Context) {
	stat, err := os.ReadFile("/proc/stat") // acceptors count the machine's processors, and not just those that they may use
	must(err)
	processors := strings.Count(string(stat), "\ncpu")
	runtime.GOMAXPROCS(processors + 1)
	for range processors {
		go func() {
			runtime.LockOSThread()
			must(unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
			for ctx.Err() == nil {
			}
		}()
	}
	<-ctx.Done()
}

// metricsAddress is below the ports that the acceptors advertise.
func (r *rig) metricsAddress(acceptor string) string {
	return netip.AddrPortFrom(r.host, uint16(9100+slices.Index(r.acceptors, acceptor))).String()
}

// metric returns the first of an acceptor's figures that has the name and the label, or 0 if it does not answer.
func (r *rig) metric(acceptor, name, label string) float64 {
	resp, err := (&http.Client{Timeout: time.Second}).Get("http://" + r.metricsAddress(acceptor) + "/metrics")
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); strings.HasPrefix(line, name+"{") && strings.Contains(line, label) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			return value
		}
	}
	return 0
}

// soleCoordinator waits for half a second in which one acceptor concludes nine tenths of the commits.
func (r *rig) soleCoordinator() (sole string) {
	r.await("a sole coordinator", func() bool {
		commits, total := map[string]float64{}, 0.0
		for _, a := range r.acceptors {
			commits[a] = -r.metric(a, "keelwright_commits_total", "")
		}
		time.Sleep(500 * time.Millisecond)
		for _, a := range r.acceptors {
			commits[a] += r.metric(a, "keelwright_commits_total", "")
			total += commits[a]
		}
		for a, n := range commits {
			if n > 50 && n > 0.9*total {
				sole = a
			}
		}
		return sole != ""
	})
	return sole
}

// hurtSoleCoordinator takes away the acceptor on which every transaction depends, in each way, for longer than P4 allows.
func hurtSoleCoordinator(r *rig) {
	r.start(spinner)
	defer r.kill(spinner)
	for _, way := range []struct {
		name string
		hurt func(...string)
	}{
		{"killed", r.kill},
		{"paused", r.pause},
		{"isolated", r.isolate},
		{"cut off from the services", func(a ...string) { r.split(a, r.services()) }},
		{"cut off from its peers", func(a ...string) { r.split(a, r.acceptors) }},
		{"emptied", func(a ...string) { r.loseDisk(a[0], "empty", func() {}) }},
	} {
		sole := r.soleCoordinator()
		r.record.add(event{Kind: reached, Text: "sole coordinators " + way.name, Count: 1})
		way.hurt(sole)
		r.sleep(6.5, 7.5)
		r.mend()
		r.start(sole)
		r.resume(sole)
		r.awaitSlack()
		r.sleep(5, 6)
	}
}

// slowSoleCoordinator throttles the acceptor on which every transaction depends, and counts how often the clients leave it.
func slowSoleCoordinator(r *rig) {
	r.start(spinner)
	defer r.kill(spinner)
	for range 3 {
		func() {
			sole := r.soleCoordinator()
			defer r.throttle(sole)()
			r.sleep(8, 9)
			if r.soleCoordinator() != sole {
				r.record.add(event{Kind: reached, Text: "slow coordinators left", Count: 1})
			}
		}()
		r.sleep(3, 4)
	}
}

// throttle lets the nodes run for only a fifth of the time, as on far slower machines, until stop is called.
// It is not recorded as a fault, since a machine that is short of CPU must still decide in time.
func (r *rig) throttle(names ...string) (stop func()) {
	var processes []*process
	for _, name := range names {
		processes = append(processes, r.processes[name])
	}
	ctx, cancel := context.WithCancel(context.Background())
	var throttler sync.WaitGroup
	throttler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(4 * time.Millisecond) {
			for _, p := range processes {
				p.signal(syscall.SIGSTOP)
			}
			time.Sleep(16 * time.Millisecond)
			for _, p := range processes {
				p.signal(syscall.SIGCONT)
			}
		}
	})
	return func() {
		cancel()
		throttler.Wait()
	}
}

// secondThread takes an acceptor away while it has its state machine on a thread of its own, and the others do
// too. The audit cannot record the load that would take at full speed, so it throttles them.
func secondThread(r *rig) {
	worked := func(a string) float64 { return r.metric(a, "keelwright_busy_seconds_total", `thread="protocol"`) }
	for _, hurt := range []func(...string){r.kill, r.pause, r.isolate, r.kill} {
		a := r.shuffled(r.acceptors)
		func() {
			defer r.throttle(a[1:]...)()
			stop := r.throttle(a[0])
			defer stop()
			r.await("an acceptor to use its second thread", func() bool {
				before := worked(a[0])
				r.flood(r.anyOf(r.clients))
				r.sleep(0.3, 0.5)
				return worked(a[0]) > before
			})
			stop()
			hurt(a[0])
			r.record.add(event{Kind: reached, Text: "faults on a second thread", Count: 1})
			before := worked(a[1])
			for range 4 {
				r.flood(r.anyOf(r.clients))
				r.sleep(0.3, 0.5)
			}
			r.sleep(5, 6)
			r.record.add(event{Kind: reached, Text: "ms on a survivor's second thread", Count: int(1000 * (worked(a[1]) - before))})
		}()
		r.mend()
		r.start(a[0])
		r.resume(a[0])
		r.sleep(2, 3)
	}
}
