package protocol

import (
	"math/rand/v2"
	"slices"
	"time"
)

// AcceptorConfig is what an [Acceptor] is told once.
type AcceptorConfig struct {
	Self     Member
	Size     int      // members in the group: 2F+1
	Services []string // those known to have a credential; any other is learned when it connects

	Group  GroupID
	Layout Layout // as it was when this machine was given its place; empty for a group on its own

	VoteDeadline time.Duration
	Retention    time.Duration // how long clients can learn an outcome after its epoch closed
	Epochs       EpochConfig

	Rand      *rand.Rand
	OnService func(Identity) // optional: a participant has connected
	OnBallot  func(ID)       // optional: a ballot above 0 begins

	OnUnrecorded func(Unrecorded) // optional: more disks than the group survives may have lost writes

	Revoked func(key string) bool // optional: reports whether a credential has been revoked
}

// EpochConfig sets the pace of pruning. Only tests have reason to depart from [DefaultEpochs].
type EpochConfig struct {
	Length       time.Duration // an epoch is replaced after this long...
	Transactions int           // ...or this many, so that closing it is a small job
	SubmitWindow time.Duration // and is closed this much later
	LogRecords   uint64        // an epoch left open further back in the log than this is copied forward
}

// DefaultEpochs is the pace in production.
var DefaultEpochs = EpochConfig{Length: 2 * time.Second, Transactions: 2048, SubmitWindow: 20 * time.Second, LogRecords: 8 << 20}

// Storage is an acceptor's disk: a log, and an archive of closed lists and shelved epochs.
type Storage interface {
	// Append adds a record to the log and returns its index. It is durable once
	// [Acceptor.Synced] says so.
	Append(Message) (index uint64)
	// List and Shelved read from the archive, and report false if what they want is not there.
	// Once the acceptor has started, that means that the archive is damaged, and the boot must end.
	List(Epoch) (List, bool)
	Shelved(Epoch) (EpochRecord, bool)
	// The other changes must be durable before the log is trimmed; see [Acceptor.Checkpoint].
	PutList(Epoch, List)
	Shelve(EpochRecord)
	DropLists(SeriesID, Range) // and whatever was shelved of those epochs
}

// An Acceptor is one boot of one member of a group. It plays two of the paper's roles: acceptor
// (accept.go), and leader for whichever transactions it is asked to coordinate.
type Acceptor struct {
	cfg        AcceptorConfig
	net        Network
	storage    Storage
	now        Time
	stats      Stats
	measures   Measures
	misconduct Misconduct
	rationed   Rationed

	disk         disk
	written      uint64        // index of the last record appended
	synced       uint64        // index of the last record on disk
	unsynced     []pendingSync // what waits for the difference, oldest first
	waitingSince Time          // when the disk last finished a sync, or was given work while idle
	uptimeBase   Time          // uptime minus the current boot's clock
	isolatedAt   Time          // when we last lacked a majority
	repaired     bool          // nothing is left to make good of what the disk had lost
	loopback     []Message     // sent to ourselves

	group      []member // indexed by Member, ourselves included
	bootsKnown uint64   // counts the boots that we have heard of
	sessions   map[Peer]*session
	audience   []*session // clients and participants, in a reproducible order
	services   map[string]*service
	tagged     map[ServiceTag]string // the name of each service; empty if two have the same tag
	accounts   map[credential]*account
	readers    []*account // those whose lookups wait for the archive, in turn
	notice     Notice
	load       load
	throttle   throttle
	majorityAt Time          // when we last reached a majority
	lag        time.Duration // how long a majority last took to answer a phase; see patience.go

	series      map[SeriesID]*series
	history     []*series // every series, in a reproducible order
	live        []*series // those not found finished, which are all that chores look at
	epochs      map[Epoch]*epoch
	recent      [MaxMembers + 1]*epoch // by opener
	recentLists []Closed
	minting     minting

	layout     Layout
	stage      Stage // our group's
	superseded bool
	outsiders  []*session // members of other groups, and machines that have been replaced

	heir     GroupID
	receipts map[SeriesID][]Ranges // from each of the heir's members
	handed   members
	offerDue Time

	offers []offer // made to us, and not yet copied

	coordinations timers[*coordination]
	closings      timers[*closing]
	choresDue     Time
	gossipDue     Time
	reminderDue   Time
	floorsTurn    int // see sendFloors
}

const (
	choreInterval    = 10 * time.Millisecond
	gossipInterval   = 50 * time.Millisecond
	reminderInterval = time.Second // between gossip about a series that is not changing
	floorsInterval   = time.Second

	// isolationWait keeps a moment's stall of our peers from sending everybody to look for them.
	isolationWait = 20 * time.Millisecond
)

// NewAcceptor returns an acceptor that knows nothing. Give it its log with [Acceptor.Replay],
// then call [Acceptor.Start].
func NewAcceptor(cfg AcceptorConfig, net Network, storage Storage) *Acceptor {
	assert(cfg.Size%2 == 1 && cfg.Size <= MaxMembers && int(cfg.Self) < cfg.Size, "a group has 2F+1 members")
	a := &Acceptor{}
	a.cfg, a.net, a.storage = cfg, net, storage
	a.group = make([]member, cfg.Size)
	a.sessions = map[Peer]*session{}
	a.services = map[string]*service{}
	a.tagged = map[ServiceTag]string{}
	a.accounts = map[credential]*account{}
	a.series = map[SeriesID]*series{}
	a.epochs = map[Epoch]*epoch{}
	a.disk = newDisk(cfg.Size)
	a.load.limit = newLimit(leastInFlight, restingInFlight)
	a.stage, a.majorityAt = Active, Never
	a.learnLayout(cfg.Layout)
	for _, name := range cfg.Services {
		a.service(name)
	}
	return a
}

// Tick implements [Machine].
func (a *Acceptor) Tick(now Time) Time {
	a.now = now
	a.coordinations.fire(now, a.wakeCoordination)
	a.closings.fire(now, a.wakeClosing)
	if now >= a.choresDue {
		a.choresDue = now + choreInterval
		a.chores()
	}
	for i := 0; i < len(a.loopback); i++ {
		a.fromAcceptor(a.cfg.Self, a.loopback[i])
	}
	a.loopback = slices.Delete(a.loopback, 0, len(a.loopback))
	a.announce()
	return min(a.choresDue, a.coordinations.next(), a.closings.next())
}

// chores does a bounded slice of everything that no transaction is waiting for.
func (a *Acceptor) chores() {
	a.reviewDisk()
	a.reviewThrottle()
	a.mint()
	gossip, remind := a.now >= a.gossipDue, a.now >= a.reminderDue
	a.live = slices.DeleteFunc(a.live, (*series).finished)
	for _, s := range a.live {
		a.noteRuin(s)
		a.closeOld(s)
		a.shelveOld(s)
		a.expire(s)
		if remind || gossip && s.changing() {
			a.gossip(s)
		}
	}
	a.continueCatalogs()
	a.sendTombstones()
	a.sendFloors()
	a.serveLookups()
	a.fetchLists()
	a.fetchBequests()
	a.handOver()
	if gossip {
		a.gossipDue = a.now + gossipInterval
		a.broadcast(Position{a.disk.currentBoot(), a.synced}, 1<<a.cfg.Self|^a.reachableMembers())
	}
	if remind {
		a.reminderDue = a.now + reminderInterval
		a.pruneAccounts()
		a.countKeptLists()
	}
}

// announce tells clients and participants when we start or stop serving, and clients each new
// epoch.
func (a *Acceptor) announce() {
	epoch, open := a.minting.epoch()
	hasMajority := a.hasMajority()
	if hasMajority {
		a.majorityAt = a.now
	}
	serving := (open || a.stage != Active) && !a.hung(hungWait) && (hasMajority || a.notice.Serving && a.hadMajorityJustNow())
	if s := a.series[epoch.Series]; s != nil && !a.canDecideIn(s) {
		epoch = Epoch{} // a new series is on its way
	}
	changed := serving != a.notice.Serving
	if !changed && epoch == a.notice.Epoch {
		return
	}
	a.notice = Notice{a.notice.Version + 1, serving, epoch}
	for _, s := range a.audience {
		if changed || s.Role == RoleClient {
			a.net.Send(s.peer, a.notice)
		}
	}
}
