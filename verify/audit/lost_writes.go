//go:build linux

package main

import (
	"regexp"
	"slices"
	"time"
)

// The promises about writes that were not as safe as they seemed.
const (
	splitIsLogged = "split-is-logged"
	safeVote      = "safe-vote"
)

// everyDiskOld has every acceptor lose its last second or two in a blackout, which is more bad disks than a group
// can outvote. The services are back before the acceptors, but for some that are 5 s late.
func everyDiskOld(lateServices int) func(*rig) {
	return func(r *rig) {
		s := r.shuffled(r.services())
		late := s[:lateServices]
		for _, name := range r.acceptors {
			r.snapshot(name)
		}
		r.sleep(1, 2)
		r.jam(s[1])
		r.sleep(0.2, 0.3)
		r.cut(everyone, s[0]) // so that it holds parts which the others apply
		r.unjam(s[1])
		r.sleep(0.2, 0.3)
		r.kill(r.everybody()...)
		r.record.add(event{Kind: allOld})
		r.mend()
		r.start(slices.DeleteFunc(r.users(), func(name string) bool { return slices.Contains(late, name) })...)
		for _, name := range r.acceptors {
			r.startOld(name)
		}
		r.sleep(5, 5)
		r.start(late...)
		r.sleep(7, 8)
		r.forceWhatIsHeld()
	}
}

var loggedID = regexp.MustCompile(`level=(?:WARN|ERROR) .*?\b([0-9a-f]{16}-[0-9a-f]{8}-[0-9a-f]+)`)

// noteWarnings records the transactions of which an acceptor has warned.
func (r *rig) noteWarnings() {
	for _, name := range r.acceptors {
		for _, line := range loggedID.FindAllStringSubmatch(r.log(name), -1) {
			r.record.add(event{Kind: warned, Node: name, Text: line[1]})
		}
	}
}

// allowForLostWrites asks less of an outcome that was told before every disk lost its last writes, if no service had it on disk.
// If a service had learned it and it changed, an acceptor must have named it in a warning. Those, and the other changes, are counted.
func (c *checker) allowForLostWrites(events []event, byID map[string]*transaction) {
	var lostAt time.Duration
	named := map[string]bool{}
	for _, e := range events {
		if e.Kind == allOld {
			lostAt = e.At
		} else if e.Kind == warned {
			named[e.Text] = true
		}
	}
	changed := map[string]bool{}
	for _, x := range c.violations {
		if tx := byID[x.tx]; x.promise == oneOutcome && c.leftNoWitness(tx, lostAt) {
			changed[x.tx] = true
		}
	}
	c.violations = slices.DeleteFunc(c.violations, func(x violation) bool {
		if changed[x.tx] && x.promise == exactlyOnce {
			c.counts["parts that a split left wrong"]++
		}
		return changed[x.tx] && (x.promise == oneOutcome || x.promise == exactlyOnce)
	})
	for id := range changed {
		_, serviceKnew := byID[id].first(learned, "", byID[id].outcome)
		switch {
		case !serviceKnew:
			c.counts["outcomes changed that only a client knew"]++
		case named[id]:
			c.counts["outcomes changed and logged"]++
		default:
			c.fail(splitIsLogged, id, "its outcome changed after a service had learned it, and no acceptor's log names it")
		}
	}
}

// leftNoWitness reports whether a transaction's outcome was told before the loss, and no service had it on disk.
func (c *checker) leftNoWitness(tx *transaction, lostAt time.Duration) bool {
	told := slices.DeleteFunc(slices.Clone(tx.events), func(e event) bool { return !e.isOutcome() })
	return told[0].At <= lostAt && !slices.ContainsFunc(told, func(e event) bool {
		return e.Kind == released && e.Result == tx.outcome && c.syncedBetween(e.Node, e.At, lostAt)
	})
}

// unsafeServers has each database stop syncing its commits, under a service that has already opened its store.
// The service may stop for that, and counts as down.
func unsafeServers(r *rig) {
	settings := map[string][2][]string{
		"pgx":   {{"ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()"}, {"ALTER SYSTEM RESET fsync", "SELECT pg_reload_conf()"}},
		"mysql": {{"SET GLOBAL innodb_flush_log_at_trx_commit = 0"}, {"SET GLOBAL innodb_flush_log_at_trx_commit = 1"}},
	}
	for _, service := range r.services() {
		d, ok := databases[r.Stores[service]]
		if !ok {
			continue
		}
		for _, name := range r.processesOf(service) {
			r.processes[name].mayExit.Store(true)
		}
		r.record.add(event{Kind: cut, Node: service, Peer: everyone, Since: now()})
		onServer(d, home(r.dir, service), settings[d.driver][0]...)
		r.sleep(1, 1) // for every session to have the setting
		since := now()
		r.sleep(3, 4)
		r.record.add(event{Kind: unsafe, Node: service, Since: since})
		onServer(d, home(r.dir, service), settings[d.driver][1]...)
		r.sleep(1, 1)
		for _, name := range r.processesOf(service) {
			r.processes[name].mayExit.Store(false)
			r.start(name)
		}
		r.record.add(event{Kind: mended, Node: service, Peer: everyone, Since: now()})
		r.sleep(6, 7)
	}
}

// checkUnsafe wants no vote of prepared for a part that was first asked of a server which did not sync.
func (c *checker) checkUnsafe(spell event, all []*transaction) {
	c.counts["servers that stopped syncing"]++
	for _, tx := range all {
		ask, _ := tx.first(asked, spell.Node, "")
		if vote, ok := tx.first(voted, spell.Node, prepared); ok && ask.At > spell.Since && vote.At < spell.At {
			c.fail(safeVote, tx.Tx, "%s voted prepared while its server did not sync", spell.Node)
		}
	}
}
