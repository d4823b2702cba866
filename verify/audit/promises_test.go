//go:build linux

package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// TestTheListOfPromisesNamesWhatChecksThem keeps the list from claiming a check that is not there, or missing a rule.
func TestTheListOfPromisesNamesWhatChecksThem(t *testing.T) {
	list, err := os.ReadFile("promises.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range rules {
		if !strings.Contains(string(list), "`"+rule+"`") {
			t.Errorf("no promise names the rule %s", rule)
		}
	}
	quoted := regexp.MustCompile("`([^`]+)`")
	for line := range strings.Lines(string(list)) {
		cells := strings.Split(line, "|")
		if len(cells) != 7 {
			continue
		}
		for _, name := range quoted.FindAllStringSubmatch(cells[4], -1) {
			if !slices.Contains(rules, name[1]) {
				t.Errorf("%s: there is no rule %s", cells[1], name[1])
			}
		}
		for _, name := range quoted.FindAllStringSubmatch(cells[5], -1) {
			pattern := regexp.MustCompile("^" + strings.ReplaceAll(name[1], "…", ".*") + "$")
			if !slices.ContainsFunc(scenarios, func(sc scenario) bool { return pattern.MatchString(sc.name) }) {
				t.Errorf("%s: there is no scenario %s", cells[1], name[1])
			}
		}
	}
}

var rules = []string{
	oneOutcome, unanimous, exactlyOnce, syncedVote, finalNo, nothingLost, toldIsSaved, nobodyAsked, fairRefusal, commitsAgain,
	locksFreed, answered, answeredTypo, noNeedlessWait, inTime, shutOut, retained, rightPayload, honestAnswer, workOnce,
	lastResort, drains, catchesUp, stallsCostTime, keepsRunning, exercised,
	oneCommit, sawWhatCommits, errorIsFinal, resultKept, readYourWrites, leaseEnds, neverOversold, resultInTime,
	waitsASecond, ticketOnce, publishedIfCommitted, inKeyOrder, keptSecret, splitIsLogged, safeVote, slowAlone,
	lossRefused, needsNoOperator, foreignParts, wholeHandler, keyIsPrivate, noFrozenLock, failsAlone,
	wordIsALine, booksBalance, pauseHolds, workResumes, backOnUDP, oneOwner, needsBy, redirected, repairFirst,
}
