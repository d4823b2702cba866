//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// hypervisor is the role that puts an acceptor's memory back. It is a process of its own, since
// the rig would take a thread that stops for its tracer for one that has ended.
const hypervisor = "hypervisor"

// guest is the role that becomes an acceptor whose memory can be put back.
const guest = "guest"

const resumed = "resumed from a snapshot"

// keepImage takes an image of a stopped process, says so, and restores it when its input is closed.
func keepImage() error {
	pid, err := strconv.Atoi(os.Args[1])
	if err != nil {
		return err
	}
	im, err := takeImage(pid)
	if err != nil {
		return err
	}
	fmt.Println("taken")
	io.Copy(io.Discard, os.Stdin)
	return im.restore()
}

// snapshotMachine copies a running acceptor's disk and memory. It returns a function that takes the paused
// acceptor back to both, and lets it run on. If that cannot be done, it is restarted on the old disk, and the function reports false.
func (r *rig) snapshotMachine(name string) (goBack func() bool) {
	_, audit := r.programs(name)
	var complaint strings.Builder
	cmd := exec.Command(audit, strconv.Itoa(r.processes[name].cmd.Process.Pid))
	cmd.Dir, cmd.Env, cmd.Stderr = r.dir, append(os.Environ(), roleVariable+"="+hypervisor), &complaint
	in, err := cmd.StdinPipe()
	must(err)
	out, err := cmd.StdoutPipe()
	must(err)
	r.pause(name)
	must(cmd.Start())
	r.copyDisk(name)
	_, err = bufio.NewReader(out).ReadString('\n')
	if r.resume(name); err != nil {
		panic(abandon{fmt.Errorf("no snapshot of %s, which takes leave to trace it: %v: %s", name, cmd.Wait(), &complaint)})
	}
	return func() bool {
		if in.Close(); cmd.Wait() != nil {
			r.record.add(event{Kind: noted, Node: name, Text: complaint.String()})
			r.kill(name)
			r.startOld(name)
			return false
		}
		overwrite(r.disk(name), r.disk(name)+".old")
		r.record.add(event{Kind: diskLost, Node: name, Text: resumed})
		r.record.add(event{Kind: booted, Node: name}) // a wait is allowed as after any other old disk
		r.resume(name)
		return true
	}
}

// overwrite gives a folder the contents of its copy, in the same files, since those are open.
func overwrite(dir, old string) {
	must(fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if _, missing := os.Stat(filepath.Join(old, path)); err == nil && missing != nil && !d.IsDir() {
			return os.Remove(filepath.Join(dir, path))
		}
		return err
	}))
	must(fs.WalkDir(os.DirFS(old), ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(old, path))
		must(err)
		return os.WriteFile(filepath.Join(dir, path), data, 0o666)
	}))
}

// machineGoesBack resumes an acceptor from a snapshot, after it has made a bare majority for commits that one service
// still holds. At first everybody who could notice has died, and the other services stay away. Then they are there, and last so is everybody.
func machineGoesBack(r *rig) {
	victim := r.anyOf(r.acceptors)
	// An acceptor that has closed a file since its snapshot cannot be put back, so it may take more rounds to see that once.
	for n, seen := 0, false; n < 4 || !seen && n < 12; n++ {
		round := n % 4
		ignorant, knowing := r.around(victim)
		s := r.shuffled(r.services())
		r.sleep(3, 4)
		r.isolate(ignorant...)
		goBack := r.snapshotMachine(victim)
		r.sleep(0.5, 1)
		r.killHolding(s[0], s[1])
		r.sleep(0.3, 0.6)
		r.pause(victim)
		if round < 3 {
			r.kill(knowing...)
		}
		if round < 2 {
			r.kill(r.users()...)
		}
		r.mend()
		seen = goBack() || seen
		r.start(s[0], stranger)
		r.sleep(7, 8)
		r.start(r.everybody()...)
		r.sleep(1, 2)
		r.kill(victim) // as the guarantees ask, in case no peer has noticed
		r.start(victim)
		r.awaitSlack()
	}
}
