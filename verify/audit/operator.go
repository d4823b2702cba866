//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"time"
)

// patience bounds what the documents say takes "a few seconds", and any one command.
const patience = 30 * time.Second

// run runs one of the binary's commands, and returns what it printed.
func (r *rig) run(args ...string) ([]byte, error) { return r.runWith(r.binary, args...) }

func (r *rig) runWith(binary string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Dir, cmd.Stderr = r.dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("keelwright %s: %w: %s", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, err
}

func (r *rig) mustRun(args ...string) { r.mustRunWith(r.binary, args...) }

func (r *rig) mustRunWith(binary string, args ...string) {
	if _, err := r.runWith(binary, args...); err != nil {
		panic(abandon{err})
	}
}

// A view is what status shows of one acceptor.
type view struct {
	Version      string
	Serving      bool
	MissingLists int `json:"missing_lists"`
	OpenEpochs   int `json:"open_epochs"`
	Disk         string
	Direct       int            `json:"accepted_directly"`
	OverTCP      map[string]int `json:"over_tcp"`
	Services     []struct{ Connected bool }
}

// everyAcceptor reports whether status shows all the acceptors serving, and each of them fit.
func (r *rig) everyAcceptor(fit func(view) bool) bool {
	var status struct{ Acceptors []struct{ View view } }
	out, _ := r.run("status", "--profile", "cluster/admin.toml", "--json", "--timeout", "1s")
	if json.Unmarshal(out, &status) != nil {
		return false
	}
	n := 0
	for _, a := range status.Acceptors {
		if a.View.Serving && fit(a.View) {
			n++
		}
	}
	return n == len(r.acceptors)
}

func (r *rig) allConnected() bool {
	return r.everyAcceptor(func(v view) bool {
		for _, s := range v.Services {
			if !s.Connected {
				return false
			}
		}
		return true
	})
}

// countDirect records how often the four-hop path was taken, so that a run on long links shows that it was.
func (r *rig) countDirect() {
	r.everyAcceptor(func(v view) bool {
		r.record.add(event{Kind: direct, Count: v.Direct})
		return true
	})
}

// awaitSlack does what the documents ask of an operator between one bad disk and the next.
func (r *rig) awaitSlack() {
	since := now()
	var shown []view
	r.await("status to show no missing lists", func() bool {
		shown = nil
		return r.everyAcceptor(func(v view) bool {
			v.Services = nil
			shown = append(shown, v)
			return v.MissingLists == 0
		})
	})
	r.record.add(event{Kind: caughtUp, Since: since, Text: fmt.Sprintf("%+v", shown)})
}

func (r *rig) await(what string, done func() bool) {
	for start := now(); !done(); r.wait(100 * time.Millisecond) {
		if now()-start > patience {
			panic(abandon{fmt.Errorf("waited %v for %s", patience, what)})
		}
	}
}
