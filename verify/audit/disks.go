//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func (r *rig) disk(name string) string { return filepath.Join(filepath.Dir(r.profiles[name]), "data") }

// snapshot copies a running acceptor's disk, as a storage system would, for startOld.
func (r *rig) snapshot(name string) {
	r.pause(name)
	r.copyDisk(name)
	r.resume(name)
}

func (r *rig) copyDisk(name string) {
	must(os.RemoveAll(r.disk(name) + ".old"))
	must(os.CopyFS(r.disk(name)+".old", os.DirFS(r.disk(name))))
}

// startOld starts a dead acceptor on its snapshot, and tells it nothing.
func (r *rig) startOld(name string) {
	must(os.RemoveAll(r.disk(name)))
	must(os.Rename(r.disk(name)+".old", r.disk(name)))
	r.record.add(event{Kind: diskLost, Node: name, Text: "old"})
	r.start(name)
}

// startEmpty starts a dead acceptor on an empty disk, which serve must turn down until rejoin.
func (r *rig) startEmpty(name string) {
	must(os.RemoveAll(r.disk(name)))
	must(os.Mkdir(r.disk(name), 0o777))
	if !r.FromChart {
		if _, err := r.run("serve", "--profile", r.profiles[name]); err == nil || !strings.Contains(err.Error(), "rejoin") {
			panic(abandon{fmt.Errorf("serve on an empty disk did not ask for rejoin: %v", err)})
		}
		r.rejoin(name)
	}
	r.record.add(event{Kind: diskLost, Node: name, Text: "empty"})
	r.start(name)
}

// rejoin follows the runbook.
func (r *rig) rejoin(name string) {
	_, err := r.run("rejoin", "--profile", r.profiles[name])
	if err != nil && strings.Contains(err.Error(), "no other acceptor could say") {
		_, err = r.run("rejoin", "--profile", r.profiles[name], "--authority", "cluster/authority.toml")
	}
	must(err)
}

// startDamaged spoils one file of a dead acceptor and starts it.
func (r *rig) startDamaged(name string) {
	r.record.add(event{Kind: noted, Node: name, Text: r.damage(r.disk(name))})
	r.startSpoilt(name, "damaged")
}

// startSpoilt starts an acceptor whose files have been tampered with. If it will not serve, rejoin must help.
func (r *rig) startSpoilt(name, how string) {
	r.record.add(event{Kind: diskLost, Node: name, Text: how})
	since := now()
	p := r.launch(name, true)
	select {
	case <-p.done:
		r.record.add(event{Kind: down, Node: name, Since: since})
		r.rejoin(name)
		r.record.add(event{Kind: diskLost, Node: name, Text: "rejoined after damage"})
		r.start(name)
	case <-time.After(2 * time.Second):
		p.mayExit.Store(false)
	}
}

// startFlipped starts a dead acceptor with one bit flipped in the last thing that it wrote to its
// log, which no log can tell from a write that the crash tore. It needs a snapshot, to find that write.
func (r *rig) startFlipped(name string) {
	var file string
	var at int
	var newest time.Time
	must(filepath.WalkDir(r.disk(name), func(path string, d fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".wal" {
			return err
		}
		info, err := d.Info()
		if err != nil || info.ModTime().Before(newest) {
			return err
		}
		data, err := os.ReadFile(path)
		before, _ := os.ReadFile(r.disk(name) + ".old" + strings.TrimPrefix(path, r.disk(name))) // it may be new
		for i, b := range slices.Backward(data) {
			if b != 0 && (i >= len(before) || b != before[i]) {
				file, at, newest = path, i, info.ModTime()
				break
			}
		}
		return err
	}))
	if file == "" {
		panic(abandon{fmt.Errorf("%s has written nothing to its log since the snapshot", name)})
	}
	data, err := os.ReadFile(file)
	must(err)
	data[at] ^= 1 << r.random.IntN(8)
	must(os.WriteFile(file, data, 0o666))
	r.record.add(event{Kind: noted, Node: name, Text: fmt.Sprintf("flipped a bit of %s at byte %d", file, at)})
	r.startSpoilt(name, "flipped")
}

// damage deletes, shortens or overwrites part of one file, and says what it did.
func (r *rig) damage(dir string) string {
	var files []string
	must(filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if len(bytes.TrimRight(data, "\x00")) > 0 {
			files = append(files, path)
			if filepath.Ext(path) == ".wal" { // where the votes are
				files = append(files, path, path)
			}
		}
		return err
	}))
	file := r.anyOf(files)
	data, err := os.ReadFile(file)
	must(err)
	at := r.random.IntN(len(bytes.TrimRight(data, "\x00")))
	var did string
	switch r.random.IntN(4) {
	case 0:
		must(os.Remove(file))
		return "deleted " + file
	case 1:
		data, did = data[:at], "cut short"
	case 2:
		clear(data[at:])
		did = "zeroed the rest of"
	case 3:
		data[at] ^= 1 << r.random.IntN(8)
		did = "flipped a bit of"
	}
	must(os.WriteFile(file, data, 0o666))
	return fmt.Sprintf("%s %s at byte %d", did, file, at)
}

// fullDisks makes every write fail at one acceptor, at a majority, and at all. Each must serve again by itself.
func fullDisks(r *rig) {
	limit := func(names []string, size uint64, k kind) {
		for _, name := range names {
			since := now()
			must(unix.Prlimit(r.processes[name].cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
			r.record.add(event{Kind: k, Node: name, Since: since})
		}
	}
	for n := 1; n <= r.Acceptors; n++ {
		victims := r.shuffled(r.acceptors)[:n]
		limit(victims, 0, down)
		r.sleep(6, 7)
		limit(victims, unix.RLIM_INFINITY, up)
		for _, name := range victims { // it reads its disk again, as after a restart
			r.record.add(event{Kind: booted, Node: name})
		}
		r.awaitSlack()
		r.sleep(5, 6)
	}
}
