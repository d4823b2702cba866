package sim

import (
	"time"

	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// A plan is what a seed decides before anything runs. Each kind of trouble is left out of many
// seeds altogether, because a run with every fault in it only ever shows the shallowest bugs.
type plan struct {
	uncounted bool // the stores do not promise to tell of their failovers
	private   bool // or they also promise that nobody else writes to them

	size               int   // of a group
	laterSizes         []int // of the groups after the first, if they differ
	groupCount         int
	retirements        int // of the oldest groups
	voteDeadline       time.Duration
	retention          time.Duration
	epochs             coreacceptor.EpochConfig
	log                wal.Options
	checkpointInterval time.Duration

	storeCount, clientCount       int
	replicas                      bool          // some stores have two participants
	secondServices                float64       // share of stores that have two services
	moreServices                  int           // in every store
	jobTime                       time.Duration // if not 0, a participant does one job at a time, and each takes so long
	syncsAhead                    bool          // it asks for a sync as soon as it has begun a prepare
	transactionGap                time.Duration // the mean
	keys                          int           // locks in each service
	sharedLocks                   float64       // share of parts that take the one shared lock instead
	declines                      float64       // share of prepares that say no, each time afresh
	slowPrepares                  float64
	storeErrors                   float64       // share of commits, aborts and reviews that fail
	answerTime                    time.Duration // that every store takes over a Recover or a Confirm
	recoveriesFail                bool          // so no "no" is final, and every abort takes a higher ballot
	meddling                      float64       // share of transactions that are hedged, looked up or given up on
	impatience                    float64       // share of submissions that are given up on and made again, until there is an answer
	savedFirst                    bool          // transactions are saved before they are submitted, so none can be refused
	hostileClient, hostileService bool

	link        netfault.Conditions // where there is no fault
	stragglers  float64             // share of packets that take up to seconds, until a majority is healed
	syncTime    time.Duration       // the mean
	steadySyncs bool                // each takes the mean time
	rounds      int
	chaosTime   time.Duration // in each round
	faultGap    time.Duration // the mean
	longest     time.Duration // of one fault
	kinds       []int         // indexes into faultKinds, repeated by weight

	spareAfter time.Duration // 0 unless there are spares; see spares.go
	sparesOnly bool          // no disk is harmed, so they alone could lose an epoch

	stepsPlan

	contentious  bool // see contention.go
	manyWipes    bool // any number of disks are wiped, whether or not the last has caught up
	restores     bool // no acceptor's disk is harmed, and one store is; see restores.go
	thinRecords  bool // or both are; see record.go
	claims       bool // stores must be given their names; see rivals.go
	rivals       bool // and another store wants them
	copies       bool // and is a copy; see marks.go
	emptyVolumes bool // see empty_volumes.go
	resumes      bool // see [FirstResumeSeed]
	losesWrites  bool // see lost_writes.go
	losesAZone   bool // see lost_zone.go
	upgrades     bool // each process speaks version 6 for its first lives
	drains       bool // all state must drain at the end
}

func drawPlan(d dice) plan {
	p := plan{
		size:         pick(d, 3, 3, 5),
		voteDeadline: pick(d, 200*ms, time.Second, 3*time.Second),
		retention:    d.between(50*ms, 4*time.Second),
		epochs: coreacceptor.EpochConfig{
			Length:       d.between(150*ms, time.Second),
			Transactions: pick(d, 1, 4, 64),
			SubmitWindow: d.between(10*ms, 4*time.Second),
			LogRecords:   pick[uint64](d, 16, 128, 1<<20),
		},
		log:                wal.Options{SegmentBytes: pick[int64](d, 1<<10, 4<<10), BlockBytes: pick[int64](d, 32, 128)},
		checkpointInterval: d.between(200*ms, 2*time.Second),

		storeCount:     pick(d, 1, 2, 2, 3),
		clientCount:    pick(d, 1, 2),
		replicas:       d.chance(0.3),
		secondServices: 0.5,
		sharedLocks:    0.1,
		transactionGap: d.between(15*ms, 150*ms),
		keys:           pick(d, 4, 250),
		declines:       pick(d, 0, 0.05, 0.3),
		slowPrepares:   pick(d, 0, 0.02, 0.2),
		storeErrors:    pick(d, 0, 0, 0.05),
		meddling:       pick(d, 0.05, 0.3, 0.9),
		impatience:     pick(d, 0, 0.1, 0.5),
		hostileClient:  d.chance(0.1),
		hostileService: d.chance(0.1),

		link: netfault.Conditions{
			Loss:      pick(d, 0, 0.01, 0.05),
			Duplicate: pick(d, 0, 0, 0.05),
			Reorder:   pick(d, 0, 0.1),
			Delay:     d.between(30*us, 10*ms),
			Jitter:    d.between(10*us, 2*ms),
		},
		stragglers: pick(d, 0, 0, 0.01, 0.2),
		syncTime:   d.between(100*us, 20*ms),
		rounds:     pick(d, 1, 1, 1, 1, 1, 2, 3, 4),
		chaosTime:  d.between(2*time.Second, 12*time.Second),
		faultGap:   d.between(80*ms, 2*time.Second),
		longest:    d.between(300*ms, 20*time.Second),
		manyWipes:  d.chance(0.04),
		drains:     d.chance(0.2),
	}
	if p.groupCount = 1; d.chance(0.12) {
		p.groupCount = pick(d, 2, 2, 2, 3)
		p.retirements = pick(d, p.groupCount-1, d.rand.IntN(p.groupCount))
	}
	if p.contentious = d.chance(0.3); p.contentious {
		p.voteDeadline, p.longest, p.faultGap = d.between(20*ms, 200*ms), d.between(200*ms, time.Second), 3*time.Second
		p.link.Delay, p.syncTime, p.stragglers = min(p.link.Delay, 2*ms), min(p.syncTime, 4*ms), 0
		p.chaosTime = min(p.chaosTime, 6*time.Second)
	}
	if p.manyWipes {
		p.rounds, p.drains = 1, false // with most of its disks lost, an epoch never closes
	}
	if p.rounds > 1 {
		p.chaosTime = d.between(time.Second, 4*time.Second)
	}
	if p.rounds == 1 && p.voteDeadline > settleTime/2 && d.chance(0.2) {
		p.epochs.SubmitWindow = 2 * settleTime // so that no closing ends a wait that nothing else would
	}
	for len(p.kinds) == 0 {
		for i := range faultKinds {
			for range pick(d, 0, 0, 1, 3) {
				p.kinds = append(p.kinds, i)
			}
		}
	}
	return p
}
