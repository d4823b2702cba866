//go:build linux

package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// groupStride is the distance between the ids of one group's acceptors and the next's.
const groupStride = 16

// background starts one of the binary's long commands, and returns a function that waits for it.
func (r *rig) background(args ...string) (wait func()) {
	if r.Interrupted {
		r.interrupt(0.3, args...)
	}
	r.spawn(args[0], true, exec.Command(r.binary, args...))
	return func() {
		if r.Interrupted {
			r.kill(args[0])
			r.interrupt(3, args...)
			r.spawn(args[0], true, exec.Command(r.binary, args...))
		}
		r.reap(args[0], 2*time.Minute)
	}
}

// awaitProfile waits for a command to say that it has made a machine's folder.
func (r *rig) awaitProfile(command, folder string) string {
	r.await(command+" to make "+folder, func() bool { return strings.Contains(r.log(command), folder+"/") })
	return filepath.Join(r.dir, "cluster", folder, "acceptor.toml")
}

// announcedNumber returns the number in the first folder that a command has told the operator to take. A run
// that was killed before that may have used up a number, but no later one may go back on its word.
func (r *rig) announcedNumber(command, prefix string) int {
	folder := regexp.MustCompile(prefix + `(\d+)/`)
	r.await(command+" to make a folder", func() bool { return folder.MatchString(r.log(command)) })
	n, err := strconv.Atoi(folder.FindStringSubmatch(r.log(command))[1])
	must(err)
	return n
}

func acceptorName(group, i int) string { return fmt.Sprint("acceptor-", group*groupStride+i) }

// addGroup starts the new machines, and between the first and the rest calls meanwhile with the
// command's arguments.
func (r *rig) addGroup(group int, meanwhile func(add []string)) (names []string) {
	addresses := r.newAddresses(r.Acceptors)
	add := r.addArguments(addresses)
	wait := r.background(add...)
	if r.Interrupted {
		group = r.announcedNumber("add", "acceptor-") / groupStride
	}
	for i, address := range addresses {
		names = append(names, acceptorName(group, i))
		r.awaitProfile("add", names[i])
		r.enrol(group, names[i], address)
	}
	r.start(names[0])
	meanwhile(add)
	r.start(names...)
	wait()
	return names
}

func (r *rig) addArguments(addresses []string) []string {
	return []string{"add", "cluster", "--acceptors", r.places(addresses)}
}

// places lists a group's addresses with their zones, as init and add take them.
func (r *rig) places(addresses []string) string {
	var places []string
	for member, place := range addresses {
		if r.Zones > 0 {
			place += fmt.Sprint("@zone-", member%r.Zones)
		}
		places = append(places, place)
	}
	return strings.Join(places, ",")
}

// replace gives a dead acceptor's place to a new machine, which the record calls by the same name.
func (r *rig) replace(name string) {
	address := r.newAddresses(1)[0]
	wait := r.background("replace", "cluster", "--acceptor", strings.TrimPrefix(name, "acceptor-"), "--with", address, "--timeout", "1s")
	prefix, n := name+"-replacement-", 1
	if r.Interrupted {
		n = r.announcedNumber("replace", prefix)
	}
	r.place(name, r.awaitProfile("replace", fmt.Sprint(prefix, n)), address)
	r.record.add(event{Kind: diskLost, Node: name, Text: "replaced"})
	r.start(name)
	wait()
}

// retire switches a group's machines off for good, the moment that the command says it is safe.
func (r *rig) retire(group int, names []string, meanwhile func()) {
	wait := r.background("retire", "cluster", "--group", fmt.Sprint(group))
	meanwhile()
	wait()
	for _, name := range names {
		r.record.add(event{Kind: retired, Node: name})
	}
	r.kill(names...)
	r.acceptors = slices.DeleteFunc(r.acceptors, func(name string) bool { return slices.Contains(names, name) })
}

var retirementBegun = regexp.MustCompile(`takes no new transactions|epochs to close`)

// growAndShrink moves the cluster to a second group, with crashes on the way. A service that holds
// parts is away from before the retirement until after it, and must learn from the successor.
func growAndShrink(r *rig) {
	old := r.shuffled(r.acceptors)
	young := r.shuffled(r.addGroup(1, func([]string) {}))
	r.sleep(2, 3)
	r.kill(old[0], young[0])
	r.sleep(7, 8)
	r.start(young[0])
	r.replace(old[0])
	r.awaitSlack()

	away := r.anyOf(r.services())
	r.cut(everyone, away)
	r.kill(away)
	r.mend()
	r.retire(0, old, func() {
		// It rightly refuses to begin while a member of the successor is down.
		r.await("retire to begin", func() bool { return retirementBegun.MatchString(r.log("retire")) })
		for range 4 {
			r.sleep(0, 3)
			victim := r.anyOf(r.acceptors)
			r.kill(victim)
			r.sleep(0, 1)
			r.start(victim)
		}
	})
	r.kill(young[1])
	r.start(away)
	r.sleep(7, 8)
}

// groupGoesDown takes each of two groups' majorities away in turn.
func groupGoesDown(r *rig) {
	old := slices.Clone(r.acceptors)
	for i, group := range [][]string{old, r.addGroup(1, func([]string) {})} {
		r.sleep(3, 4)
		victims := r.shuffled(group)[:len(group)/2+1]
		[]func(...string){r.kill, r.isolate}[i](victims...)
		since := now()
		r.sleep(9, 10)
		r.record.add(event{Kind: diverted, Since: since})
		r.mend()
		r.start(victims...)
	}
	r.sleep(5, 6)
}

// mistypedGroup calls off an addition that some processes have already read of, which must leave
// revoke working. It is too late to call off the next, and the two groups then meet chaos.
func mistypedGroup(r *rig) {
	mistyped := r.addArguments(r.newAddresses(r.Acceptors))
	r.background(mistyped...)
	r.awaitProfile("add", acceptorName(1, r.Acceptors-1))
	r.sleep(1, 2)
	restarted := []string{r.anyOf(r.acceptors), r.anyOf(r.services()), r.anyOf(r.clients)}
	r.kill(append(restarted, "add")...)
	r.start(restarted...)
	r.sleep(7, 8)
	r.mustRun(append(mistyped, "--cancel")...)
	r.rotate(func() { r.withAuthority("revoke", "--replaced") })

	r.addGroup(2, func(add []string) {
		r.sleep(1, 2)
		if _, err := r.run(append(add, "--cancel")...); err == nil {
			panic(abandon{errors.New("an addition was called off though one of its machines runs")})
		}
	})
	chaos(r)
}
