//go:build linux

package main

import (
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
	mover     = "shard"   // the process of keelwright shard
	splitFile = "sharded" // once it exists, the first shard starts with WithShards

	pollMoves = 5 * time.Millisecond

	slotsMoved = "moves of slots"
	moveHurt   = "faults in the middle of a move"
)

var shards = []string{"billing", "billing.shard-1", "billing.shard-2"}

var shardScenarios = []scenario{
	{"shards", sharded("embedded"), shardsGrow},
	{"shards-kills", sharded("embedded").seeing(moveHurt), movesAmidFaults},
	{"shards-restored", sharded("embedded").seeing(repairs), shardRestored},
	{"sql-shards", sharded("postgres"), shardsGrow},
	{"sql-shards-kills", sharded("postgres").seeing(moveHurt), movesAmidFaults},
	{"sql-shards-restored", sharded("postgres").seeing(repairs), shardRestored},
	{"mariadb-shards-kills", sharded("mariadb").seeing(moveHurt), movesAmidFaults},
}

func sharded(kind string) settings {
	s := settings{Rate: 200, Sharded: true, Habits: habits{Bookings: true, RetriedKeys: true}, Stores: map[string]string{"yard": "embedded"}}
	for _, name := range shards {
		s.Stores[name] = kind
	}
	return s.seeing(slotsMoved, rowsMoved, redirects, keylessRefused, "keys repeated")
}

// unsharded returns the service of which a name is a shard, or else that name.
func unsharded(name string) string {
	service, _, _ := strings.Cut(name, ".shard-")
	return service
}

func (s settings) isShard(name string) bool { return s.Sharded && slices.Contains(shards, name) }

// callees are the services as clients name them.
func (s settings) callees() []string {
	return slices.DeleteFunc(s.services(), func(name string) bool { return name != unsharded(name) })
}

// op makes an order's operation. With shards, its key is the customer.
func (s settings) op(service string, o order) keelwright.Op {
	op := keelwright.Op{Service: service, Payload: []byte(o.String())}
	if s.isShard(service) && o.then != keyless {
		op.By = o.key
	}
	return op
}

// makeFirstShard restarts a service that has rows and keys as its own first shard.
func (r *rig) makeFirstShard() {
	r.mustRun("issue", "client", "keelwright-shards", shards[0], "--authority", "cluster/authority.toml", "--out", "mover.toml")
	r.sleep(3, 4)
	r.kill(shards[0])
	must(os.WriteFile(filepath.Join(r.dir, splitFile), nil, 0o666))
	r.record.add(event{Kind: wasSplit})
	r.start(shards[0])
	r.sleep(3, 4)
}

func (r *rig) startMover(args ...string) {
	r.spawn(mover, true, exec.Command(r.binary, slices.Concat([]string{mover}, args, []string{"--profile", "mover.toml"})...))
}

func (r *rig) moves() int { return strings.Count(r.log(mover), "moved ") }

// finishMoves wants the command to move something in each spell of patience, and to end within four.
// One that is only slow is still awaited, or the copy of its last move would look like doubled rows.
func (r *rig) finishMoves() {
	since := now()
	for p := r.processes[mover]; !p.exited(); {
		before := r.moves()
		r.await("a slot to move", func() bool { return p.exited() || r.moves() > before })
	}
	r.reap(mover, patience)
	if took := r.processes[mover].ended - since; took > 4*patience {
		r.record.add(event{Kind: broke, Node: mover, Text: fmt.Sprintf("took %v to end, with %d moves so far", took, r.moves())})
	}
	r.record.add(event{Kind: reached, Text: slotsMoved, Count: r.moves()})
}

// shardsGrow adds two shards while a client sleeps. A new stranger, which knows of none, then repeats every key.
func shardsGrow(r *rig) {
	r.makeFirstShard()
	for i, name := range shards[1:] {
		r.sleep(3, 4)
		r.pause(r.clients[:i]...)
		r.startMover("add", name)
		r.finishMoves()
		r.resume(r.clients[:i]...)
	}
	r.kill(stranger)
	r.start(stranger)
	r.sleep(7, 8)
}

// movesAmidFaults hurts each party to a move in its midst, and at last all at once, with their database servers.
func movesAmidFaults(r *rig) {
	r.makeFirstShard()
	for _, name := range shards[1:] {
		r.startMover("add", name)
		hurts := []func(){
			func() { r.kill(mover); r.sleep(7, 8) }, // for longer than a caller waits for a slot
			func() { r.kill(shards[0]) },
			func() { r.kill(name, mover) },
			func() { r.isolate(name) },
			func() { r.kill(r.shuffled(r.acceptors)[:2]...) },
			r.cutPower,
		}
		for _, i := range r.random.Perm(len(hurts)) {
			for before, start := r.moves(), now(); r.moves() == before && !r.processes[mover].exited() && now()-start < patience; {
				r.wait(pollMoves)
			}
			if r.sleep(0, 0.1); r.processes[mover].exited() {
				break
			}
			hurts[i]()
			r.record.add(event{Kind: reached, Text: moveHurt, Count: 1})
			r.sleep(0.3, 1.5)
			r.mend()
			r.start(r.everybody()...)
			if r.processes[mover].exited() {
				r.startMover("add", name)
				r.record.add(event{Kind: up, Node: mover, Since: now()})
			}
		}
		r.finishMoves()
	}
	r.sleep(6, 7)
}

// cutPower kills every process, and crashes and restarts the shards' database servers.
func (r *rig) cutPower() {
	r.kill(append(r.everybody(), mover)...)
	for _, name := range shards {
		if d, ok := databases[r.Stores[name]]; ok && d.driver == "pgx" {
			r.crash(name + "-server")
			r.startServer(name, d)
		} else if ok {
			r.kill(name + "-server")
			r.startServer(name, d)
		}
	}
}

// shardRestored brings the first shard back from a backup in which it still owns every slot. A client and the stranger have slept since then.
func shardRestored(r *rig) {
	r.makeFirstShard()
	restore := r.backUp(shards[0], oldCopy)
	r.pause(r.clients[0], stranger)
	r.startMover("add", shards[2])
	r.finishMoves()
	r.sleep(2, 3)
	r.kill(shards[0])
	restore()
	r.start(shards[0])
	r.sleep(1, 1)
	r.resume(r.clients[0], stranger)
	r.sleep(4, 5)
	since := now()
	r.startMover("repair", shards[0], "--shards", "3")
	if r.Stores[shards[0]] != "embedded" { // which alone can show that nothing wrote to it before it was served
		r.await("the repair to stop for the rows that it cannot show to be stale", func() bool {
			return r.processes[mover].exited() && strings.Contains(r.log(mover), "--discard")
		})
		r.startMover("repair", shards[0], "--shards", "3", "--discard")
	}
	r.reap(mover, 4*patience)
	r.record.add(event{Kind: repaired, Node: shards[0], Since: since})
	r.sleep(7, 8)
}
