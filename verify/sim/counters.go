package sim

import (
	"reflect"
	"slices"

	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// Counters say how often each rare thing happened. A run that passes shows nothing about a
// branch that it never took.
type Counters map[string]uint64

// expected is the simulator's own counters that any few hundred seeds must raise.
var expected []string

func expect(name string) string {
	expected = append(expected, name)
	return name
}

var (
	toldCommitted = expect("client.Committed")
	toldAborted   = expect("client.Aborted")
	toldRefused   = expect("client.Refused")
	toldExpired   = expect("client.Expired")
	callsRepeated = expect("client.CallsRepeated")

	votesChanged                = expect("store.VotesChanged")
	preparesRepeated            = expect("store.PreparesRepeated")
	preparesFenced              = expect("store.PreparesFenced")
	preparesBelowFloor          = expect("store.PreparesBelowFloor")
	preparesVetoed              = expect("store.PreparesVetoed")
	recoveriesOfCommitted       = expect("store.RecoveriesOfCommitted")
	recoveriesBelowFloor        = "store.RecoveriesBelowFloor" // too rare to leave to chance; see floors_test.go
	preparesInterrupted         = expect("store.PreparesInterrupted")
	commitsLostAndRedone        = expect("store.CommitsLostAndRedone")
	commitsLearnedPastRetention = "store.CommitsLearnedPastRetention" // likewise

	logWritesTorn      = expect("disk.WritesTorn")
	bootsInterrupted   = expect("disk.BootsInterrupted")
	bootsEndedByDisk   = expect("disk.BootsEnded")
	logsSetAside       = expect("disk.LogsSetAside")
	disksWiped         = expect("disk.Wiped")
	disksRolledBack    = expect("disk.RolledBack")
	lastBatchesDamaged = expect("disk.LastBatchesDamaged")
	badDisksMoved      = expect("disk.BadDisksMoved")
	archivesLost       = expect("disk.ArchivesLost")

	machinesReplaced       = expect("run.MachinesReplaced")
	oldMachinesTurnedAway  = expect("run.OldMachinesTurnedAway")
	closingsInterrupted    = expect("run.ClosingsInterrupted")
	groupsRetired          = expect("run.GroupsRetired")
	messagesHeldBack       = expect("run.MessagesHeldBack")
	blackouts              = expect("run.Blackouts")
	waitsOutlastedByFaults = expect("run.WaitsOutlastedByFaults")
	messagesForged         = expect("run.MessagesForged")
	credentialsRevoked     = expect("run.CredentialsRevoked")
	runsDrained            = expect("run.Drained")
)

func (w *world) count(name string) { w.counters[name]++ }

func (c Counters) addStats(stats coreacceptor.Stats) {
	for field, value := range reflect.ValueOf(stats).Fields() {
		if value.CanUint() {
			c["acceptor."+field.Name] += value.Uint()
		}
	}
}

// Missing lists the counters, including all of [protocol.Stats], that have stayed at zero.
func (c Counters) Missing() []string {
	all := Counters{}
	all.addStats(coreacceptor.Stats{})
	names := slices.Clone(expected)
	for name := range all {
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return c[name] > 0 })
}
