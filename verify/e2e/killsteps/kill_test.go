package killsteps

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

// A step is a moment in a transaction. The messages admitted since the step before lead to it,
// and the rest of it is how the test knows that it is there.
type step struct {
	name   string
	admit  []hop
	sent   []hop // have arrived, and are held back
	locked int   // participants that hold their lock
	disks  int   // acceptors whose log has the Phase2a
}

func prepare(service string) hop    { return hop{coordinator, "Prepare", service} }
func vote(service string) hop       { return hop{service, "Vote", coordinator} }
func decision(to string) hop        { return hop{coordinator, "Decision", to} }
func toSecond(kind string) []hop    { return []hop{{coordinator, kind, second}} }
func andBack(kind string) []hop     { return []hop{{second, kind, coordinator}} }
func toBoth(kind string) []hop      { return append(toSecond(kind), hop{coordinator, kind, third}) }
func fromBoth(kind string) []hop    { return append(andBack(kind), hop{third, kind, coordinator}) }
func each(f func(string) hop) []hop { return []hop{f(vessel), f(yard), f(customs)} }

var submit = []hop{{client, "Submit", coordinator}}

var commitSteps = []step{
	{"submit sent", nil, submit, 0, 0},
	{"no prepares out", submit, each(prepare), 0, 0},
	{"some prepares out", []hop{prepare(vessel)}, []hop{vote(vessel)}, 1, 0},
	{"all prepared", []hop{prepare(yard), prepare(customs)}, each(vote), 3, 0},
	{"some votes in", []hop{vote(vessel), vote(yard)}, []hop{vote(customs)}, 3, 0},
	{"Phase2a on one disk", []hop{vote(customs)}, toSecond("Phase2a"), 3, 1},
	{"Phase2a on a quorum", toSecond("Phase2a"), andBack("Phase2b"), 3, 2},
	{"no decisions out", andBack("Phase2b"), append(each(decision), decision(client)), 3, 2},
	{"some decisions out", []hop{decision(vessel)}, []hop{decision(yard)}, 2, 2},
}

// Customs says no, and so holds nothing. Its veto lets ballot 0 carry the abort.
var abortSteps = []step{
	{"submit sent", nil, submit, 0, 0},
	{"no prepares out", submit, each(prepare), 0, 0},
	{"some prepares out", []hop{prepare(vessel)}, []hop{vote(vessel)}, 1, 0},
	{"all have voted", []hop{prepare(yard), prepare(customs)}, each(vote), 2, 0},
	{"some votes in", []hop{vote(vessel)}, []hop{vote(customs)}, 2, 0},
	{"Phase2a on one disk", []hop{vote(customs)}, toSecond("Phase2a"), 2, 1},
	{"Phase2a on a quorum", toSecond("Phase2a"), andBack("Phase2b"), 2, 2},
	{"no decisions out", andBack("Phase2b"), append(each(decision), decision(client)), 2, 2},
	{"some decisions out", []hop{decision(vessel)}, []hop{decision(yard)}, 1, 2},
}

// Here the store of customs fails to record the veto, so the abort takes a higher ballot. All three
// acceptors answer in it, and no participant is needed.
var higherBallotSteps = []step{
	{"submit sent", nil, submit, 0, 0},
	{"no prepares out", submit, each(prepare), 0, 0},
	{"some prepares out", []hop{prepare(vessel)}, []hop{vote(vessel)}, 1, 0},
	{"all have voted", []hop{prepare(yard), prepare(customs)}, each(vote), 2, 0},
	{"some votes in", []hop{vote(vessel)}, []hop{vote(customs)}, 2, 0},
	{"Phase1a out", []hop{vote(customs)}, toBoth("Phase1a"), 2, 0},
	{"promised by a quorum", toBoth("Phase1a"), fromBoth("Phase1b"), 2, 0},
	{"Phase2a on one disk", fromBoth("Phase1b"), toBoth("Phase2a"), 2, 1},
	{"Phase2a on two disks", toSecond("Phase2a"), andBack("Phase2b"), 2, 2},
	{"Phase2a on a quorum", []hop{{coordinator, "Phase2a", third}}, fromBoth("Phase2b"), 2, 3},
	{"no decisions out", fromBoth("Phase2b"), append(each(decision), decision(client)), 2, 3},
	{"some decisions out", []hop{decision(vessel)}, []hop{decision(yard)}, 1, 3},
}

func directVote(service string) hop      { return hop{service, "DirectVote", second} }
func firstAccepted(to string) hop        { return hop{coordinator, "Accepted", to} }
func secondAccepted(to string) hop       { return hop{second, "Accepted", to} }
func andClient(f func(string) hop) []hop { return append(each(f), f(client)) }

// On the direct path no Phase2a, Phase2b or Decision is let in before the kill.
var directCommitSteps = []step{
	{"submit sent", nil, submit, 0, 0},
	{"no prepares out", submit, slices.Concat(each(prepare), toSecond("Gather")), 0, 0},
	{"all have voted", slices.Concat(each(prepare), toSecond("Gather")), slices.Concat(each(vote), each(directVote)), 3, 0},
	{"votes on one disk", each(vote), append(andClient(firstAccepted), toSecond("Phase2a")...), 3, 1},
	{"votes on a quorum", each(directVote), andClient(secondAccepted), 3, 2},
	{"one acceptance in", andClient(firstAccepted), nil, 3, 2},
	{"one has counted a quorum", []hop{secondAccepted(vessel)}, nil, 2, 2},
}

// The second acceptor has the votes before it is told to gather them.
var directAbortSteps = []step{
	{"submit sent", nil, submit, 0, 0},
	{"no prepares out", submit, slices.Concat(each(prepare), toSecond("Gather")), 0, 0},
	{"all have voted", each(prepare), slices.Concat(each(vote), each(directVote)), 2, 0},
	{"votes on one disk", slices.Concat(each(directVote), each(vote)), append(andClient(firstAccepted), toSecond("Phase2a")...), 2, 1},
	{"votes on a quorum", toSecond("Gather"), andClient(secondAccepted), 2, 2},
	{"one acceptance in", andClient(firstAccepted), nil, 2, 2},
	{"one has counted a quorum", []hop{secondAccepted(vessel)}, nil, 1, 2},
}

const (
	accept, decline, declineWithoutVeto = "accept", "decline", "decline without a veto"
	settleLimit                         = 5 * time.Second // P4
)

func ops(atCustoms string) []keelwright.Op {
	return []keelwright.Op{{Service: vessel}, {Service: yard}, {Service: customs, Payload: []byte(atCustoms)}}
}

func TestKillAtEachStep(t *testing.T) {
	for _, script := range []struct {
		name, atCustoms string
		steps           []step
		far             bool
	}{
		{"commit", accept, commitSteps, false}, {"abort", decline, abortSteps, false}, {"higher ballot", declineWithoutVeto, higherBallotSteps, false},
		{"direct commit", accept, directCommitSteps, true}, {"direct abort", decline, directAbortSteps, true},
	} {
		for i, last := range script.steps {
			for _, victims := range [][]string{{coordinator}, {client}, {coordinator, client}} {
				name := script.name + "/" + last.name + "/kill " + strings.Join(victims, " and ")
				t.Run(strings.Replace(name, coordinator, "coordinator", 1), func(t *testing.T) {
					t.Parallel()
					s := newStage(t, script.far)
					id := s.ask(client, request{Submit: ops(script.atCustoms)}).ID
					s.walk(script.steps[:i+1])

					outcome := s.killAndSettle(id, victims)
					if script.atCustoms != accept && outcome != keelwright.Aborted {
						t.Errorf("%v, though customs said no", outcome)
					}
					if script.atCustoms == accept && last.disks >= 2 && outcome != keelwright.Committed {
						t.Errorf("%v, though a quorum had saved the commit", outcome)
					}
				})
			}
		}
	}
}

// walk takes the transaction through the steps, and fails unless each is just as described.
func (s *stage) walk(steps []step) {
	var proposal []byte
	for _, st := range steps {
		for _, h := range st.admit {
			s.ask(h.To, request{Admit: h})
		}
		for _, h := range st.sent {
			if envelope := s.arrival(h); h.Kind == "Phase2a" {
				proposal = asRecord(envelope)
			}
		}
		s.await(time.Now().Add(patience), "the stores and logs to show: "+st.name, func() bool {
			return len(s.lockHolders()) == st.locked && (st.disks == 0 || s.disksWith(proposal) == st.disks)
		})
	}
	if told := s.state(client).Outcome; told != keelwright.Unknown {
		s.Fatalf("the client was told %v before the kill", told)
	}
}

func (s *stage) lockHolders() []string {
	return slices.DeleteFunc(slices.Clone(services), func(name string) bool { return s.state(name).Locks == 0 })
}

// killAndSettle kills, lets the survivors talk freely, and returns the outcome that they agree on.
func (s *stage) killAndSettle(id keelwright.ID, victims []string) keelwright.Outcome {
	mustLearn := s.lockHolders()
	deadline := time.Now().Add(settleLimit)
	s.kill(victims...)
	resume := request{Open: true}
	if s.alive[coordinator] == nil {
		resume.Discard = coordinator // as if it had died before sending what is held back
	} else {
		mustLearn = services
	}
	if s.alive[client] != nil {
		mustLearn = append(slices.Clone(mustLearn), client)
	}
	for name := range s.alive {
		s.ask(name, resume)
	}

	// A lookup would start a recovery, so the survivors have to finish before there is one.
	s.await(deadline, "the survivors to learn the outcome and release their locks", func() bool {
		return !slices.ContainsFunc(mustLearn, func(name string) bool { return s.state(name).Outcome == keelwright.Unknown }) &&
			len(s.lockHolders()) == 0
	})
	ctx, cancel := context.WithDeadline(s.Context(), deadline)
	defer cancel()
	outsider, err := keelwright.Dial(ctx, s.folder.Client())
	if err != nil {
		s.Fatal(err)
	}
	defer outsider.Close()
	outcome, err := outsider.Lookup(ctx, id)
	if err != nil {
		s.Fatal(err)
	}
	s.await(deadline, "the last lock to be released", func() bool { return len(s.lockHolders()) == 0 })
	s.Logf("%v, and no lock held, %v after the kill", outcome, (settleLimit - time.Until(deadline)).Round(time.Millisecond))

	var applied int64
	if outcome == keelwright.Committed {
		applied = 1
	}
	for name := range s.alive {
		st := s.state(name)
		if st.Outcome != keelwright.Unknown && st.Outcome != outcome {
			s.Errorf("%s learned %v, and a lookup says %v", name, st.Outcome, outcome)
		}
		if slices.Contains(services, name) && st.Applied != applied {
			s.Errorf("%s applied a transaction that %v %d times", name, outcome, st.Applied)
		}
	}
	ctx, cancel = context.WithTimeout(s.Context(), patience)
	defer cancel()
	if _, err := outsider.Commit(ctx, ops(accept)...); err != nil {
		s.Errorf("the next transaction to want the same locks: %v", err)
	}
	return outcome
}

// A busy machine can stall any process for long enough to be suspected. A coordinator sends no Gather to a member that it
// suspects, so the steps would then never be reached.
func TestAStallBeforeTheKillChangesNoStep(t *testing.T) {
	t.Parallel()
	s := newStage(t, true)
	s.ask(client, request{Submit: ops(accept)})
	s.walk(directCommitSteps[:1])
	s.alive[second].Signal(syscall.SIGSTOP)
	time.Sleep(300 * time.Millisecond)
	s.ask(coordinator, request{Admit: submit[0]})
	s.alive[second].Signal(syscall.SIGCONT)
	s.walk(directCommitSteps[1:3])
}
