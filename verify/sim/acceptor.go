package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/storage/archive"
	"github.com/keelwright/keelwright/internal/storage/wal"
)

// An acceptor drives a [server.Incarnation] as [server.Run] does.
type acceptor struct {
	*process
	group  *group
	member protocol.Member
	disk
	tentative       [][]byte
	beforeLastBatch int                          // how many of disk.records there were
	reaches         map[protocol.SeriesID][]mark // what the disk has known of each series, since when
	promises        promises
	snapshots       []disk

	boot    *server.Incarnation
	boots   []protocol.Incarnation // all that it ever had
	dirty   bool
	syncing bool

	replaces  *acceptor     // the machine whose place it takes, if any
	bad       bool          // its disk has been harmed, and it has not caught up
	soundFrom int           // the first of boots since it was last harmed
	wholeFrom int           // and since it was last emptied or damaged, which an old disk is not
	lostAt    time.Duration // when that was

	credential pki.Machine // of a spare
	generation uint64      // of the seat that it was given
	seatedIn   protocol.Layout

	memory            memory // as its latest boot began
	toResume, resumed bool   // its next boot, or this one, is that one again

	onHeard func(protocol.Message) // a fault that lies in wait, if any
}

const (
	logDir            = "/log"
	maintainInterval  = 100 * ms
	diskRetryInterval = 250 * ms
)

func (w *world) addGroup() {
	g := &group{id: protocol.GroupID(len(w.groups))}
	for i := range w.sizeOf(g.id) {
		a := &acceptor{group: g, member: protocol.Member(i), disk: disk{archive: newMemArchive()}, boots: []protocol.Incarnation{0}}
		a.process = w.addProcess(a, pki.RoleAcceptor, pki.AcceptorName(uint16(g.id.Acceptor(a.member))), nil)
		a.reaches, a.promises = map[protocol.SeriesID][]mark{}, newPromises()
		a.newLog(!w.emptyVolumes)
		a.snapshots = []disk{a.disk.clone()}
		g.members = append(g.members, a)
	}
	w.chooseVictims(g, pick(w.dice, g.members...))
	w.groups, w.acceptors = append(w.groups, g), append(w.acceptors, g.members...)
}

func (a *acceptor) newLog(founding bool) {
	a.fs, a.records = newMemFS(a), nil
	must(server.CreateLog(a.fs, logDir, a.logOptions(), founding))
}

// batchSynced holds back what is synced while a boot opens. That begins with a copy of the log's
// last batch, in a file that is no part of the log until the directory has a new manifest.
func (a *acceptor) batchSynced(batch []byte) {
	if a.tentative = append(a.tentative, batch); a.up() {
		a.manifestSynced()
	}
}

func (a *acceptor) manifestSynced() {
	for _, batch := range a.tentative {
		a.beforeLastBatch = len(a.records)
		a.w.onDurable(a, batch)
	}
	a.tentative = nil
}

func (a *acceptor) logOptions() wal.Options {
	opts := a.w.log
	opts.Rand = a.w.dice
	return opts
}

func (a *acceptor) start() {
	w := a.w
	if a.fs.callsLeft = unlimited; a.diskFails || !a.spared && w.chance(0.05) {
		a.fs.callsLeft = w.rand.IntN(14)
	}
	profile, seed := a.profile(), a.seedBoot()
	boot, err := server.OpenIncarnation(0, server.IncarnationConfig{
		Acceptor: coreacceptor.Config{
			Self: a.member, Size: len(a.group.members), Services: w.services,
			Group: a.group.id, Layout: profile,
			VoteDeadline: w.voteDeadline, Retention: w.retention, Epochs: w.epochs, SpareAfter: w.spareAfter,
			Rand: rand.New(rand.NewPCG(seed, 0)), Revoked: w.isRevoked,
		},
		Transport: a.transport(), FS: a.fs, LogDir: logDir, Log: a.logOptions(), Archive: a.archive,
	})
	switch {
	case errors.Is(err, errDisk):
		w.count(bootsInterrupted)
		a.tentative = nil
		a.archive.crash(w.dice)
		a.startAgainIn(diskRetryInterval)
	case a.bad && (errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrMissing)):
		w.count(logsSetAside)
		w.logf("%s sets its log aside: %v", a.name, err)
		a.archive.crash(w.dice)
		a.newLog(false)
		a.start()
	case err != nil:
		w.violate("a sound disk is usable", "%s: %v", a.name, err)
	default:
		a.fs.callsLeft = unlimited
		a.manifestSynced()
		a.boot, a.dirty, a.syncing = boot, false, false
		if !a.resumed {
			a.boots = append(a.boots, boot.Acceptor.Status().Incarnation)
		}
		a.begin(boot.Node, boot.Acceptor, a.group.id)
		a.every(maintainInterval, func() { a.useDisk(boot.Log.Maintain) })
		a.every(w.checkpointInterval, a.checkpoint)
	}
}

func (a *acceptor) startAgainIn(wait time.Duration) {
	a.w.after(wait, func() {
		if !a.up() && !a.killed {
			a.start()
		}
	})
}

func (a *acceptor) stepped() {
	if err := a.boot.Err(); a.bad && errors.Is(err, archive.ErrDamaged) {
		a.end()
		a.markBad()
		a.loseArchive()
		a.startAgainIn(diskRetryInterval)
		return
	} else if err != nil {
		a.w.violate("a sound disk is usable", "%s: %v", a.name, err)
	}
	a.noteSeats()
	a.stopIfSuperseded()
	if a.dirty = a.boot.NeedsSync() || a.dirty; a.dirty && !a.syncing {
		a.dirty, a.syncing = false, true
		a.awaitDisk(a.sync)
	}
}

// sync reports late, so that the acceptor also meets records appended during a sync, and dies
// between a sync and hearing of it.
func (a *acceptor) sync() {
	a.useDisk(func() error {
		index, err := a.boot.Log.Sync()
		if err == nil {
			a.awaitDisk(func() {
				a.syncing = false
				a.boot.Acceptor.Synced(a.clock(), index)
			})
		}
		return err
	})
}

func (a *acceptor) checkpoint() {
	keepFrom := a.boot.Acceptor.Checkpoint(a.clock())
	a.awaitDisk(func() { a.useDisk(func() error { return a.boot.Trim(keepFrom) }) })
}

// awaitDisk runs f after half a sync's time. A wait on a slow disk ends when the disk recovers.
func (p *process) awaitDisk(f func()) {
	const poll = 50 * ms
	slowness := p.syncTime
	var wait func(left time.Duration)
	wait = func(left time.Duration) {
		p.later(min(left, poll), func() {
			if left > poll && p.syncTime >= slowness {
				wait(left - poll)
			} else {
				f()
			}
		})
	}
	if p.w.steadySyncs {
		wait(slowness / 2)
	} else {
		wait(p.w.around(slowness / 2))
	}
}

// useDisk ends the boot if the disk fails.
func (a *acceptor) useDisk(f func() error) {
	if a.diskFails {
		a.fs.callsLeft = a.w.rand.IntN(2)
	}
	err := f()
	if err == nil {
		a.fs.callsLeft = unlimited
		return
	}
	if !errors.Is(err, errDisk) {
		a.w.violate("a sound disk is usable", "%s: %v", a.name, err)
	}
	a.w.count(bootsEndedByDisk)
	a.sayGoodbye()
	a.end()
	a.startAgainIn(diskRetryInterval)
}

// stop catches the log in the middle of its work, whose errors nobody lives to see.
func (a *acceptor) stop() {
	w := a.w
	a.fs.callsLeft = pick(w.dice, 0, 1, 1, w.rand.IntN(12))
	if w.chance(0.7) {
		_, _ = a.boot.Log.Sync()
	}
	_ = a.boot.Log.Maintain()
	a.archive.crash(w.dice)
	a.collectStats()
	if a.soundFrom == 0 && a.boot.Acceptor.DiskIsOld() {
		w.violate("a sound disk is trusted", "%s takes its disk to be old", a.name)
	}
}

func (a *acceptor) losePower() {
	if a.fs.losePower(a.w.dice) {
		a.w.count(logWritesTorn)
	}
}

func (a *acceptor) collectStats() {
	if a.up() {
		a.w.counters.addStats(a.boot.Acceptor.Status().Stats)
	}
}
