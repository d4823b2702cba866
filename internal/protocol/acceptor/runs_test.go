package acceptor

import (
	"reflect"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func runOf(e protocol.Epoch, rosters ...[]string) protocol.Run {
	run := protocol.Run{Epoch: e}
	for i, services := range rosters {
		run.Commits = run.Commits.Add(protocol.Digest{byte(i + 1)}, services)
	}
	return run
}

// oneByOne returns what has been sent since the last call, with each run and each answer to one taken apart.
func (b *bench) oneByOne() (all []protocol.Message) {
	for _, m := range b.sent {
		switch m := m.(type) {
		case protocol.Run:
			for p := range m.Proposals() {
				all = append(all, p)
			}
		case protocol.RunAccepted:
			for _, d := range m.Digests {
				all = append(all, protocol.Phase2b{ID: protocol.ID{Epoch: m.Epoch, Digest: d}, UnknownSeries: m.UnknownSeries})
			}
		default:
			all = append(all, m)
		}
	}
	b.sent = nil
	return all
}

// Two members have the same past. One is sent a run, and the other a Phase2a for each of its commits.
func TestARunDoesWhatItsProposalsWould(t *testing.T) {
	ballot, rosters := protocol.Ballot{Round: 3, Owner: 1}, [][]string{{"yard", "port"}, {"port"}, {"vessel", "yard"}}
	second := func(e protocol.Epoch) protocol.ID { return protocol.ID{Epoch: e, Digest: protocol.Digest{2}} }
	for name, c := range map[string]struct {
		past  func(*bench, *protocol.Epoch)
		whole bool
	}{
		"nothing has happened": {whole: true},
		"the services had other numbers in the epoch before": {whole: true, past: func(b *bench, e *protocol.Epoch) {
			b.hear(1, 2, runOf(*e, []string{"vessel", "port", "yard"}))
			e.Number++
			b.hear(1, 2, protocol.Phase2a{ID: protocol.ID{Epoch: *e}, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{"crane", "rail"}}}})
		}},
		"the series is unknown": {past: func(_ *bench, e *protocol.Epoch) { e.Series++ }},
		"the series is unknown, and the epoch has been adopted": {whole: true, past: func(b *bench, e *protocol.Epoch) {
			e.Series++
			b.hear(1, 1, protocol.Phase1a{ID: protocol.ID{Epoch: *e}})
		}},
		"one has been promised": {past: func(b *bench, e *protocol.Epoch) { b.hear(1, 1, protocol.Phase1a{ID: second(*e), Ballot: ballot}) }},
		"one has been vetoed": {past: func(b *bench, e *protocol.Epoch) {
			b.hear(1, 1, protocol.Phase2a{ID: second(*e), Proposal: protocol.Proposal{Votes: protocol.Votes{Services: rosters[1], Aborted: 1}}})
		}},
		"one is known to have committed": {past: func(b *bench, e *protocol.Epoch) {
			b.ledger.openEpoch(*e).Learn(second(*e).Digest, protocol.Committed, protocol.Why{})
		}},
		"it is a repeat":      {past: func(b *bench, e *protocol.Epoch) { b.hear(1, 2, runOf(*e, rosters...)) }},
		"a closing has begun": {past: func(b *bench, e *protocol.Epoch) { b.hear(1, 1, protocol.Close1a{Epoch: *e, Ballot: ballot}) }},
		"the epoch is closed": {past: func(b *bench, e *protocol.Epoch) { b.hear(1, 1, protocol.Closed{Epoch: *e}) }},
		"the disk is far behind": {past: func(b *bench, _ *protocol.Epoch) {
			b.log.append(protocol.Ping{})
			b.log.replyFor(maxUnsynced, 1, protocol.Ping{})
		}},
		"a service is paused": {past: func(b *bench, _ *protocol.Epoch) {
			b.pauses.all = []pause{{PauseOrder: protocol.PauseOrder{Services: []string{"port"}}}}
		}},
		"the sender may have been replaced": {past: func(b *bench, e *protocol.Epoch) {
			b.peers.members[2].metAt = b.ledger.series[e.Series].openedAt + b.now + 1
		}},
	} {
		observe := func(asRun bool) (seen []any) {
			b := newBench()
			epoch := b.othersEpoch()
			if c.past != nil {
				c.past(b, &epoch)
			}
			b.sent, b.stats = nil, Stats{}
			if run := runOf(epoch, rosters...); asRun {
				if b.hear(1, 2, run); c.whole != (b.stats.RunsAccepted == 1) {
					t.Errorf("if %s, it is taken whole: %t", name, !c.whole)
				}
			} else {
				for p := range run.Proposals() {
					b.hear(1, 2, p)
				}
			}
			seen = append(seen, b.oneByOne(), b.pauses.all, b.ledger.accepted, b.binder.led[2].Index == b.log.written)
			b.Synced(b.now, b.log.written)
			seen = append(seen, b.oneByOne(), b.log.sharing)
			if e := b.ledger.epoch(epoch); e != nil {
				seen = append(seen, e.Record(epoch), e.listedUpTo == b.log.written)
			}
			for _, name := range []string{"yard", "port", "vessel"} {
				seen = append(seen, slices.Collect(b.binder.commitsOf(name).All()))
			}
			return seen
		}
		if got, want := observe(true), observe(false); !reflect.DeepEqual(got, want) {
			t.Errorf("if %s, a run gives\n%+v, and its proposals\n%+v", name, got, want)
		}
	}
}

func TestTheCommitsOfATurnShareRunsAndEachIsDecidedByItsOwnQuorum(t *testing.T) {
	b := newBench()
	first := b.othersEpoch()
	var ids []protocol.ID
	for i := range 200 {
		epoch := protocol.Epoch{Series: first.Series, Number: first.Number + uint32(i/100)}
		c := b.underWay.begin(b.ledger.openEpoch(epoch), protocol.ID{Epoch: epoch, Digest: protocol.Digest{byte(i)}})
		c.SetServices([]string{"yard"})
		c.NotePrepared(0)
		b.leader.proposeCommit(c)
		ids = append(ids, c.id)
	}
	b.Tick(b.now)
	runs := 0
	for _, m := range b.sent {
		if run, ok := m.(protocol.Run); ok {
			if runs++; len(run.Commits) > protocol.MaxRunBytes {
				t.Errorf("a run has %d bytes", len(run.Commits))
			}
		}
	}
	proposed := map[protocol.ID]int{}
	for _, m := range b.oneByOne() {
		if p, ok := m.(protocol.Phase2a); ok {
			proposed[p.ID]++
		}
	}
	if runs > 16 || len(proposed) != len(ids) || slices.ContainsFunc(ids, func(id protocol.ID) bool { return proposed[id] != 2 }) {
		t.Fatalf("%d runs propose %v", runs, proposed)
	}

	answer := protocol.RunAccepted{Epoch: first, Digests: []protocol.Digest{ids[0].Digest, ids[7].Digest, ids[150].Digest}}
	b.hear(1, 1, answer)
	b.hear(1, 1, answer)
	if b.Tick(b.now); b.stats.Committed > 0 {
		t.Fatal("one member's answers commit before our own sync")
	}
	b.Synced(b.now, b.log.written)
	b.Tick(b.now)
	b.hear(1, 2, protocol.RunAccepted{Epoch: first, Digests: []protocol.Digest{ids[9].Digest}, UnknownSeries: true})
	for i, id := range ids {
		if outcome, _ := b.ledger.outcome(id); (outcome == protocol.Committed) != (i == 0 || i == 7) {
			t.Errorf("transaction %d is %v", i, outcome)
		}
	}
}
