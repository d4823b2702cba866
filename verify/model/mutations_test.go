package model

import (
	"strings"
	"testing"
)

// three is a model of three acceptors.
func three(ballots string, disks Disks, after ...string) Model {
	m := Model{Acceptors: 3, Ballots: ballots, Disks: disks}
	for _, steps := range after {
		m.After = append(m.After, strings.Split(steps, "; ")...)
	}
	return m
}

// Openings for the counterexamples that lie too deep to find from the start in a few seconds.
const (
	bothPrepare      = "P prepares; Q prepares"
	abortProposedIn1 = "A promises in ballot 1; B promises in ballot 1; C promises in ballot 1; aborted is proposed in ballot 1"
	abortToldIn1     = "A accepts in ballot 1; B accepts in ballot 1; C accepts in ballot 1; aborted is told in ballot 1"
	closingPassesA   = "A accepts in ballot 1; B promises in closing ballot 2; C promises in closing ballot 2"
	// A and B accept the abort, and then A forgets it, so that ballot 2 finds nothing.
	commitOvertakes = "A accepts in ballot 1; B accepts in ballot 1; A restarts with an old disk; C promises in ballot 2; " +
		"A reports nothing from its bad disk, and promises in ballot 2; P answers in ballot 2; Q answers in ballot 2; " +
		"committed is proposed in ballot 2"
	abortIsListed = "A promises in closing ballot 1; B promises in closing ballot 1; C promises in closing ballot 1; " +
		"aborted is proposed in closing ballot 1; A accepts in closing ballot 1; B accepts in closing ballot 1; " +
		"C accepts in closing ballot 1; the epoch closes in closing ballot 1"
	commitOnlyInAList = "A accepts commit in ballot 0; A promises in closing ballot 1; B promises in closing ballot 1; " +
		"C promises in closing ballot 1; committed is proposed in closing ballot 1; A accepts in closing ballot 1; " +
		"A promises in ballot 2; B promises in ballot 2; C promises in ballot 2; A restarts with an old disk"
	commitIsListed = "A reports ballot 2 from its bad disk, and promises in closing ballot 3; " +
		"B promises in closing ballot 3; C promises in closing ballot 3; committed is proposed in closing ballot 3"
)

var mutations = []struct {
	name     string
	mutation Mutation
	model    Model
	want     string
}{
	{"F acceptors are a quorum", QuorumOfF, three("T", Whole), bothTold},
	{"two boots of one member count twice", CountBoots, three("T", Old), wouldDiffer},
	{"any majority is a quorum", TrustRestarted, three("T", Old), bothTold},
	{"any majority is a quorum, of five", TrustRestarted, Model{Acceptors: 5, Ballots: "T", Disks: Old}, bothTold},
	{"any majority is a quorum in phase 1", TrustInPhase1, three("T", Old), bothTold},
	{"any majority is a quorum in phase 2", TrustInPhase2, three("TT", Old, bothPrepare, abortProposedIn1), bothTold},
	{"an unrestarted majority needs no participant", UnrestartedAlone, three("T", Old), wouldDiffer},
	{"an unrestarted majority needs only one participant", TrustUnrestarted, three("T", Resumed), bothTold},
	{"a bare majority needs only one participant", OneStandsIn, three("T", Old), bothTold},
	{"a veto needs no acceptors", EvidenceAlone, three("T", Whole), notSaved},
	{"known bad disks count one each", CountEveryBadDisk, three("T", TooManyEmpty), bothTold},
	{"known bad disks count one each in a bare majority", BareCountsEveryBadDisk, three("TT", TooManyEmpty, bothPrepare, abortProposedIn1, abortToldIn1), bothTold},
	{"a phase counts a disk lost after it began, with two known bad", BallotOutlivesDisk, three("TC", TooManyEmpty, bothPrepare, abortProposedIn1, closingPassesA), bothTold},
	{"a phase counts a disk lost after it began, with one that moves", BallotOutlivesOldDisk, three("C", Moving), bothTold},
	{"four of five are a wide quorum", WideLacksOne, Model{Acceptors: 5, Ballots: "T", Disks: Old}, bothTold},
	{"two known bad disks of five count as one", OneBadDiskCounts, Model{Acceptors: 5, Ballots: "T", Disks: Empty}, frozen},
	{"an unrestarted majority closes an epoch", CloseWithUnrestarted, three("C", Old), wouldDiffer},
	{"a known bad disk never counts in a closing", CloseWithoutBadDisk, three("C", Empty), neverCloses},
	{"participants never stand in", NoStandIn, three("T", Whole), frozen},
	{"a known bad disk never counts", BadDiskNeverCounts, three("T", Empty), frozen},

	{"a restarted member tells learners what it accepted", RestartedTellsLearners, three("T", TooManyEmpty), bothTold},
	{"a learner believes one acceptance", LearnerBelievesOne, three("T", Resumed), bothTold},

	{"a veto or a commit counts as a promise, whatever the acceptors report", ContraryPromiseCounts, three("TT", Old, bothPrepare, abortProposedIn1), bothTold},
	{"a restored store's veto overrules the acceptors", VetoOverrules, Model{Acceptors: 3, Ballots: "T", Restores: true}, bothTold},
	{"a false veto overrules the acceptors", VetoOverrules, Model{Acceptors: 3, Ballots: "T", Lies: AtAnyTime}, bothTold},
	{"an invented register overrules the acceptors", RegisterOverrules, Model{Acceptors: 3, Ballots: "T", Lies: AtAnyTime}, bothTold},
	{"a register takes a proposal that no majority has", RegisterBeforeMajority, three("TT", Whole), frozen},
	{"a majority takes the commit of ballot 0's two values", SplitBallot0Commits, Model{Acceptors: 3, Ballots: "T", Restores: true}, bothTold},
	{"a restored store stops a commit that another has applied", DissentStopsAll, Model{Acceptors: 3, Ballots: "T", Restores: true}, frozen},
	{"abort may be proposed though all hold their parts", AbortThoughAllHold, three("T", Old), bothTold},
	{"commit may be proposed without the votes", CommitWithoutVotes, three("T", Whole), notPrepared},
	{"an accepted commit overrides a higher abort", PreferCommit, three("TT", Old, bothPrepare), bothTold},
	{"lists are merged", PreferCommit, three("CC", Old, bothPrepare), bothTold},
	{"phase 1 ignores the participants' registers", RegisterIgnored, three("T", Old), wouldDiffer},

	{"a promise is reported before it is synced", PromiseNotSynced, Model{Acceptors: 3, Ballots: "T", Disks: Old, Restarts: true}, bothTold},
	{"a closing ignores a transaction's higher promise", ClosingIgnoresPromise, three("CT", Old, bothPrepare), bothTold},
	{"a transaction ignores a closing's higher promise", PromiseOfClosingIgnored, three("C", Whole), bothTold},
	{"a closed epoch is opened again", ActAfterClosing, three("C", Whole), notSaved},
	{"an accepted list is taken for a fact", ListBeforeQuorum, three("C", Old), wouldDiffer},
	{"no record is taken for an abort", NoRecordIsAbort, three("T", Whole), bothTold},
	{"a boot that lost the list is still unrestarted", ListlessStaysUnrestarted, three("C", TooManyEmpty, abortIsListed), bothTold},
	{"a boot that lost the list is not counted as known bad", ListlessIsOnlyRestarted, three("CT", TooManyEmpty, abortIsListed), bothTold},
	{"a series' id does not count the replacements", NoStamp, three("T", Replaced), bothTold},
	{"a boot that lost the list only waits for a copy", ListlessWaits, three("C", Old), frozen},

	{"a veto counts towards a commit, and a commit towards an abort", ContraryAnswerCounts, three("TT", Old, bothPrepare, abortProposedIn1, commitOvertakes), bothTold},
	{"forgotten counts as an answer", ForgottenCounts, three("TTC", Old, bothPrepare, abortProposedIn1, commitOvertakes, commitIsListed), bothTold},
	{"a floor rises before every member has the list", FloorBeforeEveryList, three("C", Whole), frozen},
	{"a lookup by id asks no participant", LookupAsksNobody, three("T", Whole), unanswered},
	{"a participant counts though it has promised higher", OutbidAnswerCounts, three("TT", Old, bothPrepare, abortProposedIn1, commitOvertakes), bothTold},
	{"an abort clears the register", AbortClearsRegister, three("T", Old), wouldDiffer},
	{"a no is sent before its veto is synced", VetoNotSynced, three("T", Old), bothTold},
	{"a vote is sent before it is synced", VoteNotSynced, three("T", Whole), changeLost},

	{"a floor rises before the epoch closes", FloorBeforeClosing, three("T", Whole), frozen},
	{"the fence is pruned without a floor", NoFloor, three("C", Whole), doubled},
	{"a commit that a lookup found in a list is proposed without its services", CommitNeedNotName, three("CTC", Old, bothPrepare, commitOnlyInAList), changeLost},
	{"a list is dropped before settlement", DropUnsettled, three("C", Whole), stranded},
	{"a participant settles before it syncs", SettleBeforeSync, three("C", Whole), stranded},
	{"a client is told aborted for expired", ExpiredIsAborted, three("C", Whole), bothTold},
	{"a restored store discards what has expired", ExpiredDiscards, Model{Acceptors: 3, Ballots: "C", Restores: true}, changeLost},

	{"a member that is left out counts in ballot 0", LeftOutCountsInZero, leavingOut(3, 1), bothTold},
	{"a member that is left out counts in ballot 0, of five", LeftOutCountsInZero, leavingOut(5, 1), bothTold},
	{"a member that is left out tells the learners", LeftOutTellsLearners, leavingOut(3, 1), bothTold},
	{"a narrow quorum needs no participant", NarrowNeedsNoParticipant, leavingOut(3, 1), wouldDiffer},
	{"a narrow quorum makes do with most of the included members", NarrowLacksAMember, leavingOut(5, 1), bothTold},
	{"there is no narrow quorum", NoNarrowQuorum, leavingOut(3, 1), needsBoth},
}

func leavingOut(size, away int) Model {
	return Model{Acceptors: size, LeftOut: away, Ballots: "T", Disks: Resumed}
}

func TestMutationsAreCaught(t *testing.T) {
	t.Parallel()
	for _, tc := range mutations {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			m := tc.model
			if r := m.Explore(); r.Violation != "" {
				t.Fatalf("without the mutation: %s", story(r))
			}
			m.Mutation = tc.mutation
			r := m.find(tc.want)
			if r.Violation != tc.want {
				t.Fatalf("want %q; after %d states got %q", tc.want, r.States, story(r))
			}
			t.Logf("%d steps: %s", len(r.Trace), story(r))
		})
	}
}

// find searches for one kind of failure. It goes past the others, so that a trace ends in the wrong
// answer itself and not in its first sign.
func (m Model) find(failure string) Result {
	check := m.checker()
	return m.search(func(s *state) string {
		if check(s) == failure {
			return failure
		}
		return ""
	})
}
