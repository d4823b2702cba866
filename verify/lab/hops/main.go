// Command hops is scaffolding for a trial: hops SECONDS 'lab flags' VARIANT... It runs harborline, and gives each variant so many seconds.
package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
	"unsafe"

	. "github.com/keelwright/keelwright/internal/hop"
)

type rec struct {
	Record
	pid int
}
type path struct {
	at, total int64
	d         [14]int64
	svc       int
	gc        [3]bool
}

func procs(dir string) (out [][2]int) {
	files, _ := filepath.Glob(dir + "/t-*")
	for _, f := range files {
		var role, pid int
		fmt.Sscanf(filepath.Base(f), "t-%d-%d", &role, &pid)
		out = append(out, [2]int{role, pid})
	}
	return
}

func cpu(dir string) (t [4]float64) {
	for _, p := range procs(dir) {
		b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p[1]))
		if f := strings.Fields(string(b)); len(f) > 15 {
			u, _ := strconv.Atoi(f[13])
			s, _ := strconv.Atoi(f[14])
			t[p[0]] += float64(u+s) * 1e4
		}
	}
	b, _ := os.ReadFile("/proc/stat")
	s, _ := strconv.Atoi(strings.Fields(string(b))[8])
	t[3] = float64(s) * 1e4
	return
}

func read(dir string, p [2]int, f func(Record) bool) {
	file, _ := os.Open(fmt.Sprintf("%s/t-%d-%d", dir, p[0], p[1]))
	defer file.Close()
	in := bufio.NewReader(file)
	var r Record
	for {
		if _, err := io.ReadFull(in, unsafe.Slice((*byte)(unsafe.Pointer(&r)), 24)); err != nil || r.At == 0 || !f(r) {
			return
		}
	}
}

func main() {
	secs, _ := strconv.ParseFloat(os.Args[1], 64)
	variants := os.Args[3:]
	dir, _ := os.MkdirTemp("/dev/shm", "hop")
	out, _ := os.MkdirTemp("", "hopout")
	defer os.RemoveAll(dir)
	defer os.RemoveAll(out)
	knobs := (*[32]int16)(Map(dir+"/knobs", 4096))
	set := func(v string) {
		var k [32]int16
		for _, kv := range strings.Split(os.Getenv("ALL")+","+strings.TrimSuffix(v, "!"), ",") {
			if name, val, ok := strings.Cut(kv, "="); ok {
				n, _ := strconv.Atoi(val)
				k[slices.Index(Names, name)] = int16(n)
			}
		}
		*knobs = k
	}
	set(variants[0])
	cmd := exec.Command("./lab", append([]string{"run", "scenarios/harborline.toml", "--out", out + "/r", "--set", fmt.Sprintf("duration=%.0fs", secs*float64(len(variants))+1.5)}, strings.Fields(os.Args[2])...)...)
	var text strings.Builder
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "HOP="+dir), &text, &text
	cmd.Start()
	for begun, i := false, 0; !begun && i < 300; i++ {
		time.Sleep(100 * time.Millisecond)
		for _, p := range procs(dir) {
			if p[0] == 2 {
				read(dir, p, func(r Record) bool { begun = begun || r.Point == Told; return !begun })
			}
		}
	}
	time.Sleep(2 * time.Second)
	type span struct {
		from, to int64
		cpu      [4]float64
	}
	var spans []span
	for _, v := range variants {
		set(v)
		end := time.Now().Add(time.Duration(secs * 1e9))
		time.Sleep(time.Duration(secs * 0.15e9))
		s := span{cpu: cpu(dir), from: Now()}
		if c := os.Getenv("DURING"); c != "" && len(spans) == len(variants)-1 {
			exec.Command("sh", "-c", c).Run()
		}
		time.Sleep(time.Until(end))
		for i, c := range cpu(dir) {
			s.cpu[i] = c - s.cpu[i]
		}
		s.to = Now()
		spans = append(spans, s)
	}
	if f := os.Getenv("PIDS"); f != "" {
		os.WriteFile(f, fmt.Append(nil, procs(dir)), 0o600)
	}
	err := cmd.Wait()
	if c := os.Getenv("AFTER"); c != "" {
		b, _ := exec.Command("sh", "-c", c, out+"/r/logs").CombinedOutput()
		defer os.Stdout.Write(b)
	}
	txs, gcs := map[uint64][]rec{}, map[int][]int64{}
	var ngc [3]int
	for _, p := range procs(dir) {
		read(dir, p, func(r Record) bool {
			if r.Point == GC {
				gcs[p[1]] = append(gcs[p[1]], r.At)
				if r.At > spans[0].from && r.At < spans[0].to {
					ngc[p[0]]++
				}
			} else {
				txs[r.Key] = append(txs[r.Key], rec{r, p[1]})
			}
			return true
		})
	}
	var paths []path
next:
	for _, rs := range txs {
		sort.Slice(rs, func(i, j int) bool { return rs[i].At < rs[j].At })
		var at [GC]rec
		for _, r := range rs {
			if r.Point == VoteIn && at[AOut].At == 0 || at[r.Point].At == 0 {
				at[r.Point] = r
			}
		}
		for _, r := range slices.Backward(rs) {
			if r.Point >= PrepareOut && r.Point <= VoteOut && r.Svc == at[VoteIn].Svc || r.Point == AIn && r.pid == at[BOut].pid {
				at[r.Point] = r
			}
		}
		at[Due].At -= int64(at[Due].Aux) * 1000
		p := path{at: at[Due].At, total: at[Told].At - at[Due].At, svc: int(at[VoteIn].Svc)}
		for i, j := Due, 0; i < Told; i, j = i+1, j+1 {
			if at[i].At == 0 || at[i+1].At == 0 {
				continue next
			}
			p.d[j] = at[i+1].At - at[i].At
			if i == PrepareOut {
				hold := int64(int32(at[PrepareIn].Aux-at[i].Aux)) * 1000
				p.d[j], p.d[j+1] = hold, p.d[j]-hold
				j++
			}
		}
		for i, pid := range []int{at[VoteOut].pid, at[VoteIn].pid, at[Told].pid} {
			p.gc[i] = slices.ContainsFunc(gcs[pid], func(t int64) bool { return t > p.at-15e6 && t < p.at+25e6 })
		}
		paths = append(paths, p)
	}
	sort.Slice(paths, func(i, j int) bool { return paths[i].total < paths[j].total })
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	fmt.Printf("%v %.230s\nGCs S,A,C %v\n", err, lines[len(lines)-1], ngc)
	for i, v := range variants {
		if slices.Index(variants, v) != i {
			continue
		}
		var ps []path
		var c [4]float64
		each := ""
		for j, s := range spans {
			if variants[j] == v {
				n := len(ps)
				for _, p := range paths {
					if p.at >= s.from && p.at < s.to {
						ps = append(ps, p)
					}
				}
				for k := range c {
					c[k] += s.cpu[k]
				}
				if len(ps) > n {
					each += fmt.Sprintf(" %.1f", float64(ps[n+(len(ps)-n)*99/100].total)/1e6)
				}
			}
		}
		n := len(ps)
		if n == 0 {
			continue
		}
		sort.Slice(ps, func(i, j int) bool { return ps[i].total < ps[j].total })
		b := float64(n) * 16
		if met := slices.DeleteFunc(slices.Clone(ps), func(p path) bool { return !p.gc[1] }); len(met) > 0 {
			each = fmt.Sprintf("gc75 %.1f", float64(met[len(met)*3/4].total)/1e6)
		}
		calm := slices.DeleteFunc(slices.Clone(ps), func(p path) bool { return p.gc[1] })
		each += fmt.Sprintf("; nogc %.1f", float64(calm[len(calm)*99/100].total)/1e6)
		fmt.Printf("%s: %.1f %.1f %.1f (%s) cpu %.0f+%.0f+%.0f st%.0f\n", v, float64(ps[n/2].total)/1e6, float64(ps[n*9/10].total)/1e6, float64(ps[n*99/100].total)/1e6, each, c[0]/b, c[1]/b, c[2]/b, c[3]/b)
		if !strings.HasSuffix(v, "!") {
			continue
		}
		for _, band := range [][]path{ps[n*40/100 : n*60/100], ps[n*975/1000 : n*998/1000]} {
			var d [14]float64
			var gc, rank [3]int
			for _, p := range band {
				for k := range d {
					d[k] += float64(p.d[k]) / 1e6 / float64(len(band))
				}
				for k := range gc {
					if p.gc[k] {
						gc[k] += 100
					}
				}
				rank[sort.SearchInts([]int{4, 40}, p.svc)] += 100
			}
			for k, name := range strings.Fields("cl > co hold > svc > co > fo > co > cl") {
				fmt.Printf(" %s%.1f", name, d[k])
			}
			m := len(band)
			fmt.Printf(" gc%d/%d/%d rank%d/%d/%d\n", gc[0]/m, gc[1]/m, gc[2]/m, rank[0]/m, rank[1]/m, rank[2]/m)
		}
	}
}
