//go:build linux

package main

import (
	"encoding/binary"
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

// No process can be given clocks of its own that jump, since Go reads them without a system call. So these scenarios
// run programs that are built from the same source, with a package time that adds two offsets from a shared file.
// Timers, and the record's clock, do not move.
const (
	clockVariable = "KEELWRIGHT_AUDIT_CLOCK"
	clockSource   = `
var offsets = func() *[2]atomic.Int64 { // of the wall clock, and of the monotonic one
	name, _ := syscall.Getenv("` + clockVariable + `")
	fd, err := syscall.Open(name, syscall.O_RDONLY, 0)
	if err != nil {
		return new([2]atomic.Int64)
	}
	defer syscall.Close(fd)
	page, err := syscall.Mmap(fd, 0, 16, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*[2]atomic.Int64)(unsafe.Pointer(&page[0]))
}()
`
)

// buildWithClocks builds such a keelwright and audit in a new folder under dir, and returns that folder.
func buildWithClocks(dir string) (string, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	text := string(source)
	for old, edited := range map[string]string{
		"\t_ \"unsafe\"":                    "\t\"sync/atomic\"\n\t\"syscall\"\n\t\"unsafe\"",
		"sec, nsec, mono := runtimeNow()\n": "sec, nsec, mono := runtimeNow()\n\tsec, mono = sec+offsets[0].Load()/1e9, mono+offsets[1].Load()\n",
		"runtimeNano()-startNano":           "runtimeNano()+offsets[1].Load()-startNano",
	} {
		if !strings.Contains(text, old) {
			return "", fmt.Errorf("cannot make clocks jump in this version of Go, whose %s has no %q", original, old)
		}
		text = strings.ReplaceAll(text, old, edited)
	}
	programs := filepath.Join(dir, "with-clocks")
	edited, overlay := filepath.Join(programs, "time.go"), filepath.Join(programs, "overlay.json")
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{original: edited}})
	if err := errors.Join(err, os.Mkdir(programs, 0o777), os.WriteFile(edited, []byte(text+clockSource), 0o666), os.WriteFile(overlay, replacements, 0o666)); err != nil {
		return "", err
	}
	const module = "github.com/keelwright/keelwright"
	return programs, runIn(".", "go", "build", "-overlay", overlay, "-o", programs, module+"/cmd/keelwright", module+"/verify/audit")
}

// clockOf returns the file that has a node's offsets. They outlast its restarts.
func (r *rig) clockOf(name string) string {
	path := filepath.Join(r.dir, name+".clock")
	if _, err := os.Stat(path); err != nil {
		must(os.WriteFile(path, make([]byte, 16), 0o666))
	}
	return path
}

// jump moves a node's wall clock either way, and its monotonic clock forward. That may cost time, so the
// record shows it as the briefest of outages, and as a reason to refuse.
func (r *rig) jump(name string, wall, monotonic time.Duration) {
	f, err := os.OpenFile(r.clockOf(name), os.O_RDWR, 0)
	must(err)
	defer f.Close()
	var offsets [2]time.Duration
	must(binary.Read(f, binary.NativeEndian, &offsets))
	page, err := binary.Append(nil, binary.NativeEndian, [2]time.Duration{offsets[0] + wall, offsets[1] + monotonic})
	must(err)
	r.pause(name) // or it could read half of an offset
	_, err = f.WriteAt(page, 0)
	must(err)
	r.resume(name)
	r.record.add(event{Kind: jumped, Node: name, Since: now(), Text: fmt.Sprint(wall, " and ", monotonic)})
}

// clocksJump moves everybody's wall clocks by days, and then the monotonic clocks of F acceptors and a service
// past every time-out, and past the retention. It ends with a restart of them all, on those clocks.
func clocksJump(r *rig) {
	const day = 24 * time.Hour
	fast := r.shuffled(r.acceptors)[:r.mayBeDown()]
	for _, sign := range []time.Duration{1, -1} {
		for _, name := range r.shuffled(r.everybody()) {
			r.jump(name, sign*time.Duration(1+r.random.IntN(400))*day, 0)
			r.sleep(0, 0.3)
		}
		r.sleep(6, 7)
	}
	for _, by := range []time.Duration{4 * time.Second, time.Minute, 2 * r.Retention, 2 * r.Retention} {
		for _, name := range slices.Concat(fast, []string{r.anyOf(r.serviceProcesses())}) {
			r.jump(name, by, by)
		}
		r.sleep(7, 8)
	}
	blackout(r)
}
