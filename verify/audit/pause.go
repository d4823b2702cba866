//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	pauser     = "pauser"                // the process of keelwright pause
	pauseLease = 5500 * time.Millisecond // "about five seconds"

	pausesHeld, pausesBroken = "pauses that held", "pauses that did not hold"
	besidePause              = "commits of other services during a pause"
)

var pauseScenarios = []scenario{
	{"pause", pausing(settings{}), pausesAmidFaults},
	{"pause-6", pausing(settings{Acceptors: 6, Zones: 3}), pausesAmidFaults},
	{"steps-pause", pausing(fourWithBookings("embedded", "embedded")), pausesAmidFaults},
	{"sql-steps-pause", pausing(fourWithBookings("postgres", "mariadb")), pausesAmidFaults},
	{"pause-operator", pausing(settings{}).seeing(pausesBroken), pauserFails},
	{"steps-pause-operator", pausing(fourWithBookings("postgres", "embedded")).seeing(pausesBroken), pauserFails},
}

func pausing(s settings) settings { return s.seeing(pausesHeld, besidePause) }

func fourWithBookings(billing, customs string) settings {
	return settings{Rate: 200, Habits: habits{Bookings: true}, Stores: map[string]string{"billing": billing, "customs": customs, "vessel": "embedded", "yard": "embedded"}}
}

// paused are the services that a scenario pauses.
func (s settings) paused() []string { return s.services()[:2] }

// inPause runs keelwright pause with a command that waits for the rig. The rig calls meanwhile, and then copies the stores.
func (r *rig) inPause(mustHold bool, meanwhile func()) {
	name := fmt.Sprint("pause-", int64(now()))
	flag := filepath.Join(r.dir, name)
	mark := func(k kind) {
		for _, service := range r.paused() {
			r.record.add(event{Kind: k, Node: service, Peer: pauser, Since: now()})
		}
	}
	mark(stuck)
	p := r.spawn(pauser, true, exec.Command(r.binary, slices.Concat([]string{"pause", "--profile", "cluster/admin.toml", "--json"}, r.paused(),
		[]string{"--", "timeout", "60", "sh", "-c", `touch $0; while [ -e $0 ]; do sleep 0.02; done`, name})...))
	for _, err := os.Stat(flag); err != nil && !p.exited(); _, err = os.Stat(flag) {
		time.Sleep(time.Millisecond)
	}
	e := event{Kind: stoodStill, Since: now(), Work: name, Callees: r.paused()}
	meanwhile()
	for _, service := range r.paused() {
		r.copyBooks(service, name)
	}
	e.At = now()
	os.Remove(flag) // if the command ran
	r.await("the pause to end", p.exited)
	var said struct{ Held bool }
	log := r.log(pauser)
	json.NewDecoder(strings.NewReader(log[max(0, strings.Index(log, "{")):])).Decode(&said) // one that was killed says nothing
	must(os.Remove(filepath.Join(r.dir, "logs", pauser+".log")))
	if e.Text = log; said.Held || p.err == nil {
		e.Result = confirmed
	} else if mustHold {
		e.Result = refused
	}
	r.record.add(e)
	if !mustHold { // so some acceptors may not have heard of its end
		r.wait(p.ended + pauseLease - now())
		r.record.add(event{Kind: workDue, Since: p.ended, Service: r.paused()[0], Text: "keelwright pause ended"})
	}
	mark(unstuck)
}

// copyBooks records what a report would read in a service's database, or what a snapshot of its volume has.
func (r *rig) copyBooks(service, pause string) {
	dir := r.dir
	if _, onDatabase := databases[r.Stores[service]]; !onDatabase {
		r.copyStore(service, backups)
		dir = filepath.Join(r.dir, backups)
	}
	st, err := stores[r.Stores[service]](dir, service)
	if err != nil {
		panic(abandon{err})
	}
	e := event{Kind: copied, Node: service, Work: pause}
	parts, err := st.Held(context.Background())
	for _, part := range parts {
		e.Callees = append(e.Callees, part.Tx.String())
	}
	err = errors.Join(err, st.entries(func(tx keelwright.ID, payload string) {
		if o := parseOrder(payload); o.then == book {
			e.Runs = append(e.Runs, o.work)
		} else {
			e.Runs = append(e.Runs, tx.String())
		}
	}), st.Close())
	if err != nil {
		panic(abandon{err})
	}
	r.record.add(e)
}

// pausesAmidFaults has the faults through which the guide says that a pause holds.
func pausesAmidFaults(r *rig) {
	minority := r.shuffled(r.acceptors)[:r.mayBeDown()]
	restart := func(names ...string) func() {
		return func() {
			r.kill(names...)
			r.start(names...)
			r.sleep(0, 1.5)
		}
	}
	nothing := func() {}
	long := func() { r.sleep(9, 10) }
	for _, meanwhile := range []func(){nothing, nothing, nothing, long, restart(r.paused()...), restart(r.users()...)} {
		r.inPause(true, meanwhile)
		r.sleep(2, 3)
	}
	even := len(r.acceptors)%2 == 0 // an odd group needs every acceptor for a pause, and must only let work go on
	r.inPause(even, restart(minority...))
	r.sleep(2, 3)
	r.kill(minority...)
	r.inPause(even, nothing)
	r.sleep(2, 3)
	r.inPause(even, restart(r.paused()...))
	r.sleep(6, 7)
}

// pauserFails has the faults that may break a pause. It must then say so, and work must go on.
func pauserFails(r *rig) {
	a := r.shuffled(r.acceptors)
	r.inPause(true, func() { r.sleep(2, 3) })
	r.inPause(false, func() { r.kill(pauser) })
	r.inPause(false, func() {
		r.pause(pauser)
		r.sleep(7, 8)
		r.resume(pauser)
	})
	r.inPause(false, func() { // a majority forgets the pause, commits, and forgets that too
		r.isolate(pauser)
		for range 2 {
			r.kill(a[:2]...)
			r.start(a[:2]...)
			r.sleep(1.5, 2)
		}
		r.mend()
	})
	r.split([]string{pauser}, a[:1]) // which then has not heard of the pause, and is all that a client reaches
	r.split(r.clients[:1], a[1:])
	r.inPause(false, func() { r.sleep(2, 3) })
	r.isolate(r.clients[0], stranger) // the same, but only once the command has begun
	r.split(r.clients[1:], a[:1])
	r.inPause(false, func() {
		r.mend()
		r.split([]string{pauser}, a[:1])
		r.split(r.clients[:1], a[1:])
		r.sleep(4, 5)
	})
}
