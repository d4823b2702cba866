//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// This file is the operator of docs/guides/restoring.md, who gives a store the generation that its service asks for.
// The operator does so in every scenario, and only when asked. The checker judges whether the service was right to ask.

// A refusal is a process that has stopped, and the setting that it has asked for.
type refusal struct {
	*process
	service, setting string
}

var generationSetting = regexp.MustCompile(`KEELWRIGHT_STORE_GENERATION=\d+`)

// noteRefusal reports whether a process that has ended asked for a generation, and if so calls the operator.
func (r *rig) noteRefusal(p *process, log string) bool {
	lines := strings.Split(strings.TrimSpace(log), "\n")
	last := lines[len(lines)-1]
	service, serves := r.serviceOf(strings.TrimSuffix(p.name, agentSuffix))
	setting := generationSetting.FindString(last)
	if !serves || setting == "" {
		return false
	}
	r.record.add(event{Kind: down, Node: p.name, Since: p.ended})
	r.record.add(event{Kind: turnedAway, Node: service, Text: last})
	r.refusals <- refusal{p, service, setting}
	return true
}

// admit starts a process again with its setting, unless the script has meanwhile killed it or done so itself.
func (r *rig) admit(refused refusal) {
	<-refused.done
	if refused.mayExit.Load() || r.processes[refused.name] != refused.process {
		return
	}
	r.environment[refused.name] = refused.setting
	r.record.add(event{Kind: admitted, Node: refused.service, Text: refused.setting})
	script := r.random // whose victims and moments must not depend on how often this happens
	r.random = rand.New(rand.NewPCG(rand.Uint64(), 0))
	r.start(refused.name)
	r.random = script
	if r.Habits.Bookings {
		r.list(unsharded(refused.service)) // which the script's next fault may cut short
	}
}

// list starts `keelwright lost`, once the service has had time to connect. This operator never frees any keys, so nothing excuses
// a key's second commit.
func (r *rig) list(service string) {
	if earlier := r.listings[service]; earlier != nil {
		earlier.signal(syscall.SIGKILL)
		<-earlier.done
	}
	const script = `sleep 2; exec "$0" lost "$1" --profile cluster/admin.toml --json >"lost-$1.json"`
	r.listings[service] = r.spawn("lost-"+service, true, exec.Command("sh", "-c", script, r.binary, service))
}

// listLosses comes once everything is mended, and records the stores that still take no new key.
func (r *rig) listLosses() {
	for service := range r.listings {
		r.list(service)
	}
	for service, p := range r.listings {
		select {
		case <-p.done: // it fails while anything is left to repair
		case <-time.After(4 * patience):
		}
		var report struct {
			Held []string `json:"keys_held"`
		}
		if out, _ := os.ReadFile(filepath.Join(r.dir, p.name+".json")); json.Unmarshal(out, &report) != nil {
			panic(abandon{fmt.Errorf("keelwright lost %s gave no list: %s", service, r.log(p.name))})
		}
		for _, store := range report.Held {
			r.record.add(event{Kind: keysHeld, Node: store})
		}
	}
}

// asksForAList reports whether an error says that a restore may have lost the key. A caller then waits for the operator.
func asksForAList(text string) bool { return strings.Contains(text, "`keelwright lost ") }

// wait lets time pass, with the operator at hand. After a refusal it begins anew, so that P4 falls due as the script meant it to.
func (r *rig) wait(d time.Duration) {
	for start := now(); now()-start < d+patience; {
		select {
		case refused := <-r.refusals:
			r.admit(refused)
		case <-time.After(d):
			return
		}
	}
	panic(abandon{fmt.Errorf("a store was still being refused after %v", patience)})
}

// lastCommitsLost has each store lose only its last few commits, so that it seldom lacks a mark. That happens with all
// well, with F acceptors away, with one of the others restarted too, and with all restarted.
func lastCommitsLost(r *rig) {
	for round := range 4 {
		for _, service := range r.shuffled(r.services())[:3] {
			pivot := r.anyOf(r.acceptors)
			away, _ := r.around(pivot)
			dead, restarted := [][]string{nil, away, away, nil}[round], [][]string{nil, nil, {pivot}, r.acceptors}[round]
			if slices.Contains(r.Agents, service) {
				restarted = append([]string{service + agentSuffix}, restarted...)
			}
			restore := r.backUp(service, oldCopy)
			r.sleep(0.02, 0.08)
			r.kill(service)
			r.sleep(0.2, 0.3) // until its last votes have been saved
			r.kill(dead...)
			r.kill(restarted...)
			restore()
			r.start(restarted...)
			r.start(service)
			r.sleep(3, 3.5)
			r.start(dead...)
			r.awaitSlack()
			r.sleep(1, 2)
		}
	}
}

// laggingStandbys fails over to an asynchronous standby that lacks the last few commits, while the service is down or at work.
func laggingStandbys(r *rig) {
	const service = "billing"
	for round := range 4 {
		primary, s := home(r.dir, service), r.copyServer(service, "-R")
		r.startCopy(s)
		r.sleep(1, 2)
		loss := event{Kind: storeLost, Node: service, Text: "lagging", Since: now()}
		r.awaitStandby(primary, s)
		r.crash(s.name)
		r.sleep(0.05, 0.2)
		since, victims := now(), []string{service}[:round%2]
		r.kill(victims...)
		r.crash(service + "-server")
		r.record.add(event{Kind: down, Node: service, Since: since})
		r.startCopy(s)
		r.promote(s)
		r.record.add(loss)
		since = now()
		r.pointAt(service, s)
		if len(victims) == 0 {
			r.record.add(event{Kind: up, Node: service, Since: since})
		}
		r.start(victims...)
		r.sleep(6, 7)
	}
}

// awaitStandby returns once a standby has on disk all that its primary has now.
func (r *rig) awaitStandby(primary string, s standby) {
	db := postgreSQL.connect(primary)
	defer db.Close()
	var position string
	must(db.QueryRow("SELECT pg_current_wal_flush_lsn()::text").Scan(&position))
	r.awaitRow(postgreSQL, s.dir, s.name+" to catch up", fmt.Sprintf("SELECT 1 WHERE pg_last_wal_receive_lsn() >= '%s'", position))
}
