package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A check is one kind of evidence. It returns what it found wrong, if anything. An error
// means that it could not tell, so that code which does not build never counts as caught.
type check struct {
	name string
	runs []string // the packages in which it can meet a bug
	real bool     // it uses real time, so it is slow, and what it finds may vary
	run  func(context.Context, tree) (finding, error)
}

// A finding has a cell of the table, which is empty if all was well, and the test or seed that failed.
type finding struct{ text, by string }

// stories are the tests that need more than a transcript can say, such as a lie or a second group.
const stories = "TestOnlyTheTwoHomeGroups.*|TestACommitIsCoveredAwayFromHome|TestNobodyLocksBeside.*|TestALeftOut.*|TestAServiceThatDiesWhileAMember.*|TestSilence.*|TestOldDisksThatVouchFor.*|TestABareMajorityCommitsInBallotZero.*|TestAGroupCatchesUpInFiveSecondsAfterACrashLoop|TestAnEvenGroup.*|TestAnOperatorCanRelease.*|TestACommitThatOnlyOneReplica.*|TestAnAbortThat(IsBeing|AStoreHasFailed|ASlowReplica).*|TestAnAbortThatAnEarlierBuild.*|TestAServiceThatCannotReport.*|TestALatePrepareDoesNotEndTheLook|TestAVetoDoesNotOutweigh.*|TestAServiceThat(Lost|Votes|Invents|SaidNo).*|TestARestoredStoreDoesNot.*|TestTwoLostDisks.*|TestADispute.*|TestDisputesThatEnd.*|TestAnAbortThatWasToldAfter.*|TestARestartedMemberDoesNotVouch.*|TestALookup(DoesNot|Hears).*|TestAnEarlyLookup.*|TestAServiceForgetsAPart.*|TestAServiceThat(Disputes|Missed|IsNamedLate|Posts).*|TestAServiceCannot(Dispute|HaveAnothers).*|TestAnAcceptorThatHas(Met|YetToHear).*|TestASuccessor(Asks|Keeps).*|TestAFloodOfLookupsDoesNotOpen.*|TestARetir(edGroup|ingGroup)(DoesNot|Leaves).*|TestAnOrderIsNot.*|TestATransactionIsNotBegun.*|TestAReplacedMachine(That|And|DoesNot|CannotSplit).*|TestAGroupThat(Began|LostEvery).*|TestRetiringAGroupThatLost.*|TestOneAcceptor.*|TestOnlyAnAnswer.*|TestAnAppliedPartOutweighs.*|TestASnapshot.*|TestAResumed.*|TestASecondValue.*|TestTheParticipantsStandIn.*|TestA(Closing|Ballot)Counts.*|TestAServiceCannotAnswerFor.*|TestEveryReplicaIsAsked.*|TestALearner.*|TestAPressed.*|TestARegister(That|Takes).*|TestAnInventedEpoch.*|TestTwoPartsInABusyStore.*|TestAnOutbidCommit.*|TestAPartIsReadAgain.*|TestAReplicaThatHasHeardOf.*"

var checks = []check{
	{"transcripts", []string{protocol}, false, goTest(protocol, "TestTranscripts|TestSafeList|TestASeriesIsGivenUpOnly.*|TestAKeyGetsNoVote.*|TestAReplicaThatCannotShow.*|TestALostPartThatIsVetoed.*|TestAProcessFromBeforeAWord.*|TestOneNameHasOneStore|TestAMemberThatForgetsA.*|TestOnlyANameThatIsNew.*|TestACopyIsNotServedBesideItsOriginal|TestARevocationLetsIn.*|TestAMarkThat.*|TestALost(Commit|Vote)IsFound.*|TestNoKeyIsFree.*|TestNoWorkBegins.*|TestABackup(OfAService|IsRefused).*|TestAStoreAnswersOnly.*|TestAProcessThatRunsOutlasts.*|TestNoVoteRests.*|TestAVoteIsNotRepeated.*|TestAWordCovers.*|TestAServiceThatReachesOnly.*|TestACommitThatOnlyAClosing.*|TestACloserPassesOn.*|TestOlderCommitsThat.*|TestOneWordSuits.*|TestACopyThatStarts.*|TestARe(start|tirement)AfterAReplacement.*|TestTheVoteOfAProcess.*|TestNoFloorPasses.*|TestALateNeighbours.*|TestATagShows.*|TestAStoreBelongs.*|TestAProcessFindsThat.*|TestAConnectedStore.*|TestReplicasOfASlow.*|TestANewcomer(Reads|Has|Asks).*|TestOwnBallot.*|TestDirectVotes.*")},
	{"the stores' record", []string{protocol}, false, goTest(protocol, "TestNoWorkBeginsBeforeTheList.*|TestADiskThatMayLack.*|TestOldDisksInTurn.*|TestABackup(IsFoundThough|IsNotAdmitted).*|TestANameIsNotSaved.*|TestALockDoesNotWaitForANewcomer.*|TestAReplicaThatSeesARestore.*|TestANewDiskCountsOnly.*|TestAServiceThatIsDownIsNotInvalid.*|TestAnOperatorIsToldThatAStore.*")},
	{"syncs asked for ahead", []string{protocol}, false, goTest(protocol+"/participant", "TestASyncThatIsAsked.*")},
	{"listing", []string{protocol}, false, goTest(protocol, "TestAMemberListsAPart.*|TestAnUnlistedVote.*")},
	{"runs", []string{protocol}, false, goTest(protocol+"/acceptor", "TestARunDoes.*|TestTheCommitsOfATurn.*")},
	{"shortcuts", []string{protocol}, false, goTest(protocol, "TestAShortcutPasses.*")},
	{"simulator with outages and floods", []string{protocol}, false, goTest("verify/sim", "TestAFailingStore.*|TestOneClientsLookups.*")},
	{"shares", []string{protocol}, false, goTest("internal", "TestAServiceIsBelieved.*|TestAServicesInvented.*|TestTransactionsThatAreStuck.*|TestManyRowsWhoseHolders.*")},
	{"stories", []string{protocol}, false, goTest(protocol, stories)},
	{"lost zones", []string{protocol}, false, goTest(protocol, "Test.*(LostZone|OldDisksOfSix|HalfOfSix|ASeatGoes).*")},
	{"seats", []string{protocol, "internal/config", "internal/pki"}, false, goTest("internal", "TestASeat(Is|Change|Vote|Certificate).*")},
	{"changes of size", []string{protocol}, false, goTest(protocol, "Test.*OfAnotherSize.*")},
	{"model of marks", []string{protocol}, false, goTest("verify/model/marks", "TestAStoreAndItsCopy.*|TestAWordCovers.*")},
	{"simulator with restores", []string{protocol}, false, simulate(restoreSeeds)},
	{"simulator", []string{protocol, log}, false, simulate(seeds)},
	{"simulator's scripts", []string{protocol}, false, goTest("verify/sim", "TestMemoryAndLog.*|TestAHostilePeer.*|TestAnInventedEpoch.*|TestAClientThatKeeps.*|TestAShownPartIsGiven.*|TestANewStoreWaits.*|TestAStoreThatKeepsNoNotes.*")},
	{"store conformance", []string{store, log}, false, goTest(store, "TestConformance")},
	{"new epochs", []string{store}, false, goTest(store, "TestNoEpochThatHasAPartIsTakenForNew")},
	{"earlier stores", []string{store}, false, goTest(store, "TestARepairSparesTheRows.*")},
	{"earlier programs", []string{"internal/node"}, false, goTest("internal/node", "TestAProgramFromBefore.*")},
	{"table of work", []string{steps}, false, goTest(steps, "TestWorkThat.*|TestADeclineAtOneShard.*")},
	{"simulator with steps", []string{protocol, steps}, false, simulate(stepsSeeds)},
	{"SDK's steps", []string{steps, service, client}, false, goTest("internal/apitest", "TestWorkThat.*|TestAKey.*|TestReadYourWrites.*|TestWorkCommits.*|TestResults.*|TestOnlyItsOwnClient.*")},
	{"owners of results", []string{protocol}, false, goTest(protocol, "TestAVotesResultGoesOnly.*")},
	{"model of shards", []string{shard}, false, goTest("verify/model/shards", "TestTheRulesKeepThePromises|TestAMoveThatOneEndHasLost.*|TestALostMove.*")},
	{"generations", []string{shard}, false, goTest(shard, "TestARepair.*|TestAShardRefusesAMoveWith.*")},
	{"moves of slots", []string{shardHost, service, store, shard}, false, goTest("verify/e2e/shards", "TestARepairKeepsTheRowsOfADisk.*|TestAServiceBecomesSharded.*|TestARepairDeletesAnUpdate.*|TestAMoveWaitsFor.*")},
	{"pasts of shards", []string{shard}, false, goTest("verify/e2e/shards", "TestABackupFromAnother.*|TestAShardThatGivesWay.*|TestAFormerOwnerThatIsRestoredFromAn.*|TestARestoredLeftoverIsKept.*|TestAfterGrowingTwice.*")},
	{"whole services", []string{protocol}, false, goTest("verify/e2e/shards", "TestAnEmptyStoreDoesNotReplace.*")},
	{"awaiting shards", []string{service, client}, false, goTest("verify/e2e/shards", "TestAwaitingAServiceFails.*|TestAwaitCallsACommitLost.*|TestAShardRefusesAnID.*")},
	{"visitors", []string{protocol}, false, goTest(protocol+"/hostile", "FuzzVisitorsWithStepsAndDirectVotes")},
	{"repairs", []string{service, client}, false, goTest("verify/e2e/restore", "TestOnlyAListedPartIsAppliedAgain")},
	{"held floors", []string{protocol}, false, goTest("verify/e2e/restore", "TestARestoredStoreKeepsItsFloors.*")},
	{"keys of restored shards", []string{shardHost, service, client}, false, goTest("verify/e2e/shards", "TestALostKeyCommitsOnce.*")},
	{"tags of parts", []string{service}, false, goTest("keelwrighttest", "TestAPartThatIsFound.*")},
	{"unchecked stores", []string{protocol, service}, false, goTest("keelwrighttest", "Test.*UntilItsStoreIsChecked|TestAwaitTakesNoDenialFromAnUncheckedStandby")},
	{"failovers", []string{protocol}, false, goTest("keelwrighttest", "TestNoVoteFollowsAFailover.*")},
	{"pauses", []string{pause}, false, goTest(pause, "TestAPauseHasNotHeld.*|TestEveryGroupThat.*|TestAPauseOutlivesIts.*")},
	{"lab", []string{protocol, log, store}, true, runLab},
}

// A tree is the module with at most one bug at work in it.
type tree struct {
	*build
	bug     string
	workers int    // of the simulator
	only    string // if it is not empty, the one test, case or seed of a check to try
}

func (t tree) command(ctx context.Context, dir, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env = dir, append(frugalEnvironment(), switchVariable+"="+t.bug)
	return cmd
}

var failedCase = regexp.MustCompile(`(?m)^\s+--- FAIL: \w+/(\S+)`)

var failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// goTest runs the tests in and below a directory whose names match. It stops
// at the first failure, unless -all wants the count.
func goTest(dir, tests string) func(context.Context, tree) (finding, error) {
	return func(ctx context.Context, t tree) (finding, error) {
		test, subtest, _ := strings.Cut(cmp.Or(t.only, tests), "/")
		packages, err := packagesWith(filepath.Join(t.root, dir), test)
		if t.only != "" && (err != nil || !regexp.MustCompile("^("+tests+")$").MatchString(test)) {
			return finding{}, nil // the record is stale
		} else if err != nil {
			return finding{}, err
		}
		pattern := "^(" + test + ")$"
		if subtest != "" {
			pattern += "/^" + regexp.QuoteMeta(subtest) + "$"
		}
		if exhaustive() {
			return t.test(ctx, pattern, packages...)
		}
		for _, pkg := range packages {
			if found, err := t.test(ctx, pattern, pkg); found.text != "" || err != nil {
				return found, err
			}
		}
		return finding{}, nil
	}
}

// packagesWith lists the directories in and below dir that have a test whose name matches, with dir first.
func packagesWith(dir, test string) (packages []string, err error) {
	declared := regexp.MustCompile(`(?m)^func (` + test + `)\(`)
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		if declared.Match(text) {
			packages = append(packages, filepath.Dir(path))
		}
		return err
	})
	if err == nil && packages == nil {
		err = fmt.Errorf("no test in %s matches %s", dir, test)
	}
	slices.Sort(packages)
	return slices.Compact(packages), err
}

func (t tree) test(ctx context.Context, pattern string, packages ...string) (finding, error) {
	var out []byte
	var err error
	for _, dir := range packages {
		program, buildErr := t.tests(ctx, dir)
		if buildErr != nil {
			return finding{}, buildErr
		}
		said, failure := t.command(ctx, dir, program, "-test.paniconexit0", "-test.timeout=45m", "-test.v",
			"-test.run="+pattern, fmt.Sprint("-test.failfast=", !exhaustive())).CombinedOutput()
		out, err = append(out, said...), cmp.Or(err, failure)
	}
	by := ""
	if m := failedTest.FindSubmatch(out); m != nil {
		by = string(m[1])
		if m := regexp.MustCompile(`(?m)^\s+--- FAIL: (` + by + `/[^\s/]+)`).FindSubmatch(out); m != nil {
			by = string(m[1])
		}
	}
	switch failed := failedCase.FindAllSubmatch(out, -1); {
	case err == nil && strings.Contains(string(out), "--- PASS"), err == nil && t.only != "":
		return finding{}, nil
	case len(failed) == 0 && strings.Contains(string(out), "--- FAIL"):
		return finding{"fails", by}, nil
	case len(failed) == 0:
		return finding{}, fmt.Errorf("%s neither passed nor failed: %v\n%s", pattern, err, out)
	case len(failed) == 1:
		return finding{"`" + string(failed[0][1]) + "`", by}, nil
	default:
		return finding{fmt.Sprint(len(failed), " cases"), by}, nil
	}
}

// labCommand returns a keelwright-lab command.
func (t tree) labCommand(ctx context.Context, args ...string) (*exec.Cmd, error) {
	program, err := t.lab(ctx)
	if err != nil {
		return nil, err
	}
	cmd := t.command(ctx, t.root, program, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	return cmd, nil
}

var failedSeed = regexp.MustCompile(`^seed (\d+): (.+?) at \d`)

// simulate takes a bug's seeds one by one, so that it always stops at the same.
func simulate(seeds *string) func(context.Context, tree) (finding, error) {
	return func(ctx context.Context, t tree) (finding, error) {
		if t.only == "" {
			return t.simulate(ctx, *seeds)
		}
		var first, last, seed uint64
		_, err := fmt.Sscanf(*seeds+" "+t.only, "%d..%d %d", &first, &last, &seed)
		if err != nil || seed < first || seed > last {
			return finding{}, nil // the record is stale
		}
		return t.simulate(ctx, t.only+".."+t.only)
	}
}

func (t tree) simulate(ctx context.Context, seeds string) (finding, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	cmd, err := t.labCommand(ctx, "sim", "--seeds", seeds, "--workers", fmt.Sprint(t.workers))
	if err != nil {
		return finding{}, err
	}
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return finding{}, err
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if m := failedSeed.FindStringSubmatch(lines.Text()); m != nil {
			_, _ = cmd.Process.Kill(), cmd.Wait()
			return finding{"seed " + m[1] + ": " + m[2], m[1]}, nil
		}
	}
	return finding{}, cmd.Wait()
}

func runLab(ctx context.Context, t tree) (finding, error) {
	dir := filepath.Join(t.dir, "run-"+t.bug)
	cmd, err := t.labCommand(ctx, "run", "verify/mutants/scenario.toml", "--out", dir)
	if err != nil {
		return finding{}, err
	}
	if out, err := cmd.CombinedOutput(); err == nil {
		return finding{}, nil
	} else if strings.Contains(string(out), "ended by itself") {
		return finding{text: "a process dies"}, nil
	} else if cmd.ProcessState.ExitCode() != 1 {
		return finding{}, fmt.Errorf("%w\n%s", err, out)
	}
	data, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err != nil {
		return finding{}, err
	}
	var report struct{ Violations []struct{ Promise string } }
	if err := json.Unmarshal(data, &report); err != nil {
		return finding{}, err
	}
	var broken []string
	for _, v := range report.Violations {
		broken = append(broken, v.Promise)
	}
	slices.Sort(broken)
	return finding{text: strings.Join(slices.Compact(broken), ", ")}, nil
}
