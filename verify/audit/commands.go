//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// operatorScenarios try what an operator, or the platform under the cluster, can do to it.
var operatorScenarios = []scenario{
	{"groups-interrupted", settings{Interrupted: true, MustSee: []string{"commands killed"}}, interruptedChanges},
	{"replace-interrupted", settings{}, interruptedReplacement},
	{"chart-lost-volume", settings{FromChart: true}, lostVolume},
	{"chart-bad-disk-and-blackout", settings{FromChart: true}, badDiskAndBlackout},
	{"abort-and-tx", settings{MustSee: []string{"abort said committed", "abort said aborted", "tx said committed"}}, inquiries},
	{"group-down", settings{MustSee: []string{"commits diverted"}}, groupGoesDown},
	{"every-disk-old", settings{}, everyDiskOld(0)},
	{"every-disk-old-and-late", settings{}, everyDiskOld(1)},
	{"full-disks", settings{}, fullDisks},
	{"forged-packets", settings{Weather: weather{Forge: 0.05}}, chaos},
	{"clocks", settings{JumpingClocks: true, MustSee: []string{"clocks jumped"}}, clocksJump},
	{"steps-clocks", withJumpingClocks(withBookings), clocksJump},
}

func withJumpingClocks(s settings) settings {
	s.JumpingClocks = true
	return s
}

// interrupt starts a command a few times, and kills it each time within the given number of seconds.
func (r *rig) interrupt(within float64, args ...string) {
	for range 4 {
		p := r.spawn(args[0], true, exec.Command(r.binary, args...))
		r.sleep(0, within*r.random.Float64())
		if !p.exited() {
			r.record.add(event{Kind: reached, Text: "commands killed", Count: 1})
		}
		r.kill(args[0])
	}
}

// interruptedChanges exchanges keys and machines with commands that are killed at any stage, and run again.
func interruptedChanges(r *rig) {
	r.rotate(func() {
		r.interrupt(0.1, "revoke", "--replaced", "--authority", "cluster/authority.toml")
		r.withAuthority("revoke", "--replaced")
	})
	growAndShrink(r)
}

// interruptedReplacement gives up on replacing a machine that hung, as soon as the new one's folder is made, and the
// machine wakes. Either it has been replaced, and stops, or it has not. Then no later command may shut it out while it serves.
func interruptedReplacement(r *rig) {
	name, address := r.anyOf(r.acceptors), r.newAddresses(1)[0]
	args := []string{"replace", "cluster", "--acceptor", strings.TrimPrefix(name, "acceptor-"), "--with", address, "--timeout", "3s"}
	old := r.processes[name]
	r.pause(name)
	r.background(args...)
	profile := r.awaitProfile("replace", name+"-replacement-1")
	r.kill("replace")
	old.mayExit.Store(true)
	since := now()
	r.resume(name)
	r.sleep(5, 5)
	if old.exited() {
		r.record.add(event{Kind: down, Node: name, Since: since})
		wait := r.background(args...)
		r.place(name, profile, address)
		r.record.add(event{Kind: diskLost, Node: name, Text: "replaced"})
		r.start(name)
		wait()
	} else {
		old.mayExit.Store(false)
		r.mustRun("issue", "client", "spare", "--any-service", "--authority", "cluster/authority.toml", "--out", "spare.toml")
		r.run("revoke", "client/spare", "--authority", "cluster/authority.toml")
		if _, err := r.run(args...); err == nil || old.exited() {
			panic(abandon{errors.New("a machine that was serving has been replaced")})
		}
	}
	r.awaitSlack()
	r.kill(r.anyOf(r.acceptors))
	r.sleep(7, 8)
}

// lostVolume has one member miss a restart of another, which then loses its volume while the third is down.
func lostVolume(r *rig) {
	for range 2 {
		a, s := r.shuffled(r.acceptors), r.shuffled(r.services())
		r.isolate(a[1])
		r.kill(a[0])
		r.start(a[0])
		r.sleep(4, 5)
		r.jam(s[0])
		r.sleep(0.3, 0.5)
		r.kill(a[0], a[2])
		r.unjam(s[0])
		r.mend()
		r.startEmpty(a[0])
		r.sleep(8, 9)
		r.start(a[2])
		r.awaitSlack()
		r.sleep(2, 3)
	}
}

// inquiries gives the latest ids to abort and tx, whose answers are held to all others. That is done with all
// well, while a service is slow to vote, and then with an acceptor away too.
func inquiries(r *rig) {
	service := r.anyOf(r.services())
	for _, hurt := range []func(){func() {}, func() { r.jam(service) }, func() { r.kill(r.anyOf(r.acceptors)) }, func() { r.unjam(service) }} {
		hurt()
		for end := now() + 6*time.Second; now() < end; {
			r.inquire("abort")
			r.inquire("tx")
		}
	}
}

func (r *rig) inquire(command string) {
	saved, err := os.ReadFile(filepath.Join(r.dir, outbox))
	must(err)
	for _, line := range slices.Backward(strings.Fields(string(saved[max(0, len(saved)-2000):]))) {
		tx := restore(line)
		if tx == nil {
			continue
		}
		// As a node, since the proxy carries nobody else's lookups.
		p := r.spawn(command, true, exec.Command(r.binary, command, tx.ID().String(), "--profile", "cluster/admin.toml", "--json", "--timeout", "1s"))
		r.await(command+" to end", p.exited)
		var said struct{ Outcome string }
		if json.NewDecoder(strings.NewReader(r.log(command))).Decode(&said) == nil && (said.Outcome == committed || said.Outcome == aborted) {
			r.record.add(event{Kind: lookedUp, Node: command, Tx: tx.ID().String(), Since: now(), Result: said.Outcome})
			r.record.add(event{Kind: reached, Text: fmt.Sprint(command, " said ", said.Outcome), Count: 1})
		}
		must(os.Remove(filepath.Join(r.dir, "logs", command+".log")))
		return
	}
}
