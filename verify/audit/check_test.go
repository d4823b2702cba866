//go:build linux

package main

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

// parse reads events such as "1.5 c told committed since=1", separated by semicolons. Those of
// clients and participants are about t1, which asks s to agree and, with z=1, z to decline.
func parse(t *testing.T, text string) []event {
	t.Helper()
	seconds := func(s string) time.Duration {
		f, err := strconv.ParseFloat(s, 64)
		if err != nil {
			t.Fatal(err)
		}
		return time.Duration(f * float64(time.Second))
	}
	var events []event
	for line := range strings.SplitSeq(text, ";") {
		f := strings.Fields(line)
		if len(f) == 0 {
			continue
		}
		e := event{At: seconds(f[0]), Since: seconds(f[0]), Node: f[1], Kind: kind(f[2])}
		if slices.Contains([]kind{begun, told, lookedUp, asked, locked, hung, found, vetoed, unvetoed, restored, voted, learned, released, lostPart, applied, stillHeld, forced, awaited}, e.Kind) {
			e.Tx, e.Work, e.Text = "t1", "w", "k agree w"
			e.Ops = map[string]string{"s": e.Text}
		}
		for _, word := range f[3:] {
			switch key, value, _ := strings.Cut(word, "="); key {
			case "since":
				e.Since = seconds(value)
			case "tx":
				e.Tx = value
			case "to":
				e.Peer = value
			case "text":
				e.Text = value
			case "first":
				e.Service = value
			case "typo":
				e.Ops[noSuchService] = "k agree w"
			case "stale":
				e.Cause = keelwright.CauseStale.String()
			case "wait":
				e.Wait = seconds(value)
			case "z":
				e.Ops["z"] = "k decline w"
			case "noquorum":
				e.Cause = keelwright.CauseNoQuorum.String()
			case "unreachable":
				e.Cause, e.Service = keelwright.CauseUnreachable.String(), value
			case "declinedby":
				e.Cause, e.Service, e.Text = keelwright.CauseDeclined.String(), value, declineReason("w")
			default:
				e.Result = word
			}
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b event) int { return int(a.At - b.At) })
	return events
}

// expectViolations wants the record to break just the rules that are named, in that order.
func expectViolations(t *testing.T, events []event, s settings, want string) {
	t.Helper()
	v := check(events, s)
	var got []string
	for _, x := range v.violations {
		if x.promise != exercised {
			got = append(got, x.promise)
		}
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("got %v, want %q", v.violations, want)
	}
}

func TestARestoredStoreMayRefuseWorkOnlyUntilAWideQuorumHasItsName(t *testing.T) {
	const (
		three    = "0 a0 joined; 0 a1 joined; 0 a2 joined;"
		away     = three + "1 a0 down;"
		restored = "12 s store-lost since=5; 12.1 s booted; 12.2 s turned-away; 12.3 s admitted; 12.3 s booted;"
		back     = away + restored + "20 a0 up;"
	)
	refusal := func(at, rest string) string { return at + " c told refused tx= " + rest + ";" }
	tries := func(at string) (record string) {
		for i := range 50 {
			record += strings.ReplaceAll(at+" c begun tx=ID;"+at+" c told aborted tx=ID;", "ID", "t"+strconv.Itoa(i))
		}
		return record
	}
	for _, c := range []struct{ name, record, want string }{
		{"an acceptor is away", away + restored + refusal("30", "unreachable=s"), ""},
		{"or cut off from the store", three + "1 s cut to=a0;" + restored + refusal("30", "unreachable=s"), ""},
		{"or only from the client", three + "1 c cut to=a0;" + restored + refusal("30", "unreachable=s"), fairRefusal},
		{"the store was never restored", away + refusal("30", "unreachable=s"), fairRefusal},
		{"another service is blamed", away + restored + refusal("30", "unreachable=z"), fairRefusal},
		{"the acceptors are", away + restored + refusal("30", "unreachable=s noquorum"), fairRefusal},
		{"just before the operator's word", away + restored + refusal("12.29", "unreachable=s"), fairRefusal},
		{"just after it", away + restored + refusal("12.31", "unreachable=s"), ""},
		{"the acceptor is back for under five seconds", back + refusal("24.9", "unreachable=s"), ""},
		{"or for longer", back + refusal("25.1", "unreachable=s"), fairRefusal},
		{"it leaves again too soon", back + "24.9 a0 down;" + refusal("40", "unreachable=s"), ""},
		{"or once it has the name", back + "25.1 a0 down;" + refusal("40", "unreachable=s"), fairRefusal},
		{"a majority of four is wide", away + "0 a3 joined;" + restored + refusal("17.4", "unreachable=s"), fairRefusal},
		{"nothing that needs it commits", back + tries("16"), ""},
		{"or nothing after the wait", back + tries("25.1"), commitsAgain},
		{"or nothing while another store waits", strings.ReplaceAll(back, " s ", " z ") + tries("16"), commitsAgain},
	} {
		t.Run(c.name, func(t *testing.T) { expectViolations(t, parse(t, c.record), settings{}, c.want) })
	}
}

func TestAServiceMayRefuseWorkOnlyIfItStartedBesideALostDisk(t *testing.T) {
	const (
		three   = "0 a0 joined; 0 a1 joined; 0 a2 joined; 0 s booted;"
		lost    = three + "9 a0 down; 10 a1 disk-lost;"
		started = lost + "11 s booted;"
	)
	refusal := func(at string) string { return at + " c told refused tx= unreachable=s;" }
	for _, c := range []struct{ name, record, want string }{
		{"the only majority has that disk", started + refusal("30"), ""},
		{"the service was running already", lost + refusal("30"), fairRefusal},
		{"no disk was lost", three + "9 a0 down; 11 s booted;" + refusal("30"), fairRefusal},
		{"the acceptor is back for under five seconds", started + "20 a0 up;" + refusal("24.9"), ""},
		{"or for longer", started + "20 a0 up;" + refusal("25.1"), fairRefusal},
	} {
		t.Run(c.name, func(t *testing.T) { expectViolations(t, parse(t, c.record), settings{}, c.want) })
	}
}

// In these, t1's first service does not exist.
const (
	typo       = "10 c begun typo=1 first=no-such-service;"
	typoLookup = typo + "18 c looked-up unknown since=10;"
)

func TestChecker(t *testing.T) {
	const (
		cluster  = "0 a0 joined; 0 a1 joined; 0 a2 joined; 0.1 a0 booted; 0.1 a1 booted; 0.1 a2 booted;"
		begin    = "10 c begun;"
		vote     = begin + "10.1 s asked; 10.2 s locked; 10.3 s synced; 10.4 s voted prepared;"
		commit   = vote + "10.5 c told committed; 10.5 s learned committed; 10.6 s released committed; 90 s applied;"
		late     = vote + "20 s released aborted;" // a lock held for 9.8 s
		waiting  = begin + "18 c told unknown since=10;"
		lateForZ = "10 c begun z=1; 10.2 s locked; 9 z down; 20 s released aborted;"
		looking  = begin + "18 c looked-up unknown since=10;"
		lost     = vote + "11 a0 disk-lost; 11 a1 disk-lost; 20 rig forced aborted; 20 s released aborted;"
		rival    = "10.2 s hung; 9 c begun tx=t0; 9.1 c told aborted tx=t0; 20 s released aborted tx=t0;" + begin
		earlier  = "9 c begun tx=t0; 9.1 c told aborted tx=t0;" // in t1's epoch

		witnessed = commit + "11 s synced; 20 rig all-old; 21 a0 booted; 21 a1 booted; 21 a2 booted; 30 d looked-up aborted; 99 a0 warned text=t1;"
	)
	for _, c := range []struct {
		name, record, want string
	}{
		{name: "a commit", record: commit},
		{name: "a decline", record: "10 c begun z=1; 11 c told aborted declinedby=z"},
		{name: "a lookup disagrees", record: commit + "30 d looked-up aborted", want: oneOutcome},
		{name: "a participant disagrees", record: commit + "30 s learned aborted", want: oneOutcome},
		{name: "committed with no vote", record: begin + "11 c told committed; 90 s applied", want: unanimous},
		{name: "committed before the vote", record: commit + "10.35 d looked-up committed", want: unanimous},
		{name: "applied twice", record: commit + "91 s applied", want: exactlyOnce},
		{name: "never applied", record: vote + "11 s released committed", want: exactlyOnce},
		{name: "an abort applied", record: vote + "11 s released aborted; 90 s applied", want: exactlyOnce},
		{name: "a sync that began too early", record: begin + "10.2 s locked; 10.3 s synced since=10.1; 10.4 s voted prepared; 11 s released aborted", want: syncedVote},
		{name: "a sync after a Recover that overtook the Prepare", record: begin + "10.05 s found; 10.2 s locked; 10.3 s synced since=10.1; 10.4 s voted prepared; 11 s released aborted"},
		{name: "or before it", record: begin + "10.15 s found; 10.2 s locked; 10.3 s synced since=10.1; 10.4 s voted prepared; 11 s released aborted", want: syncedVote},
		{name: "or after one of an earlier Prepare", record: begin + "10.05 s found; 10.06 s asked; 10.2 s locked; 10.3 s synced since=10.1; 10.4 s voted prepared; 11 s released aborted", want: syncedVote},
		{name: "a sync that ended too late", record: begin + "10.2 s locked; 10.5 s synced since=10.3; 10.4 s voted prepared; 11 s released aborted", want: syncedVote},
		{name: "told with a majority out", record: commit + "9 a0 down; 9 * cut to=a1", want: toldIsSaved},
		{name: "told with a minority out", record: commit + "9 a0 down"},
		{name: "refused but asked", record: begin + "10.1 c told refused; 12 s asked", want: nobodyAsked},
		{name: "refused for no reason", record: "10 c told refused noquorum tx= ; 1 a0 down", want: fairRefusal},
		{name: "refused, with two disks lost since minting", record: begin + "11 a0 disk-lost; 11 a1 disk-lost; 20 c told refused noquorum", want: fairRefusal},
		{name: "or all three", record: begin + "11 a0 disk-lost; 11 a1 disk-lost; 11 a2 disk-lost; 20 c told refused noquorum"},
		{name: "or all three, but only afterwards", record: begin + "20 c told refused noquorum; 21 a0 disk-lost; 21 a1 disk-lost; 21 a2 disk-lost", want: fairRefusal},
		{name: "refused for a reason", record: "10 c told refused noquorum tx= ; 1 a0 down; 1 a1 down; 6 a1 up"},
		{name: "refused with no overload", record: "10 c told refused wait=8 tx=", want: stallsCostTime},
		{name: "once more, after a call that would not wait", record: begin + "11 c told refused wait=0.01; 12 c told refused wait=8"},
		{name: "or after one that would", record: begin + "11 c told refused wait=8; 12 c told refused wait=8", want: stallsCostTime},
		{name: "or after another client's", record: begin + "11 d told refused wait=0.01; 12 c told refused wait=8", want: stallsCostTime},
		{name: "blaming an outage that has just begun", record: "10 c told refused noquorum wait=8 tx= ; 9 d flooded; 9.5 a0 down; 9.5 a1 down", want: waitsASecond},
		{name: "or one that has lasted", record: "10 c told refused noquorum wait=8 tx= ; 9 d flooded; 9.2 a0 down; 9.2 a1 down"},
		{name: "an outcome changes after every disk loses writes", record: commit + "20 rig all-old; 30 d looked-up aborted", want: splitIsLogged},
		{name: "and is logged", record: commit + "20 rig all-old; 30 d looked-up aborted; 99 a0 warned text=t1"},
		{name: "or was first told afterwards", record: begin + "20 rig all-old; 29 s voted prepared; 30 d looked-up aborted; 31 d looked-up committed", want: oneOutcome},
		{name: "or had a witness", record: witnessed, want: oneOutcome},
		{name: "which was late", record: witnessed + "19 s down; 22.1 s up", want: oneOutcome},
		{name: "or cut off", record: witnessed + "29 s cut to=a1", want: oneOutcome},
		{name: "but was begun afterwards", record: commit + "9 rig all-old; 30 d looked-up aborted; 99 a0 warned text=t1", want: oneOutcome},
		{name: "a vote on a server that does not sync", record: commit + "12 s unsafe since=10", want: safeVote},
		{name: "for a part from before that", record: commit + "12 s unsafe since=10.15"},
		{name: "work goes to the other group", record: commit + "12 rig diverted since=4"},
		{name: "or waits", record: commit + "10.45 rig diverted since=4", want: commitsAgain},
		{name: "after a stall", record: "10 c told refused wait=8 tx= ; 9 s down; 9.6 s up", want: stallsCostTime},
		{name: "after an outage", record: "10 c told refused wait=8 tx= ; 9 s down; 9.8 s up"},
		{name: "after a flood", record: "10 c told refused wait=8 tx= ; 5.1 d flooded"},
		{name: "long after a flood", record: "10 c told refused wait=8 tx= ; 4.9 d flooded", want: stallsCostTime},
		{name: "with two disks lost since minting", record: begin + "11 a0 disk-lost; 11 a1 disk-lost; 20 c told refused wait=8", want: stallsCostTime},
		{name: "with every disk lost since minting", record: begin + "11 a0 disk-lost; 11 a1 disk-lost; 11 a2 disk-lost; 20 c told refused wait=8"},
		{name: "to a caller that would not wait", record: "10 c told refused wait=1 tx="},
		{name: "missing lists after five seconds", record: "10 rig caught-up behind", want: catchesUp},
		{name: "a sound request is invalid", record: begin + "11 c told invalid", want: honestAnswer},
		{name: "at a client that is closed", record: begin + "10.5 c down; 11 c told invalid text=closed"},
		{name: "or only says so", record: begin + "11 c told invalid text=closed", want: honestAnswer},
		{name: "or has sent it", record: begin + "10.2 s asked; 10.5 c down; 11 c told invalid text=closed", want: nobodyAsked},
		{name: "the wrong service is blamed", record: "10 c begun z=1; 11 c told aborted declinedby=s", want: honestAnswer},
		{name: "two answers in one error", record: begin + "11 c told abortedunknown", want: honestAnswer},
		{name: "another payload", record: begin + "11 s asked text=other", want: rightPayload},
		{name: "another service", record: begin + "11 z asked", want: rightPayload},
		{name: "a transaction from nowhere", record: "11 s asked", want: rightPayload},
		{name: "expired early", record: commit + "69 d looked-up expired", want: retained},
		{name: "expired in time", record: commit + "71 d looked-up expired"},
		{name: "retried after unknown", record: begin + "11 c told unknown; 12 c begun tx=t2", want: workOnce},
		{name: "retried after aborted", record: begin + "11 c told aborted; 12 c begun tx=t2"},
		{name: "a no that is taken back", record: commit + "10.15 s voted aborted", want: finalNo},
		{name: "a no for a part that the store has found held", record: commit + "10.32 s found; 10.34 s voted aborted"},
		{name: "and has then vetoed", record: commit + "10.32 s found; 10.33 s vetoed; 10.34 s voted aborted", want: finalNo},
		{name: "or vetoes it after the no", record: commit + "10.32 s found; 10.33 s voted aborted; 10.34 s vetoed", want: finalNo},
		{name: "or had vetoed it before", record: commit + "10.31 s vetoed; 10.32 s found; 10.34 s voted aborted", want: finalNo},
		{name: "or found only afterwards", record: commit + "10.15 s voted aborted; 10.32 s found", want: finalNo},
		{name: "a no whose veto failed", record: commit + "10.12 s unvetoed; 10.15 s voted aborted"},
		{name: "and then succeeded", record: commit + "10.12 s unvetoed; 10.15 s voted aborted; 10.16 s vetoed", want: finalNo},
		{name: "or had before", record: commit + "10.11 s vetoed; 10.12 s unvetoed; 10.15 s voted aborted", want: finalNo},
		{name: "or was an earlier Prepare's", record: commit + "10.05 s unvetoed; 10.15 s voted aborted", want: finalNo},
		{name: "a no for a commit that has been forgotten", record: commit + "50 s voted aborted"},
		{name: "a lost part", record: commit + "11 s lost-part", want: nothingLost},
		{name: "nothing commits", record: strings.Repeat("11 c told refused tx= ;", 50), want: commitsAgain},
		{name: "nothing commits just after an outage", record: strings.Repeat("11 c told refused tx= ;", 50) + "1 a0 down; 1 a1 down; 6 a1 up"},
		{name: "something commits", record: strings.Repeat("11 c told refused tx= ;", 50) + commit},
		{name: "a revoked client is answered", record: "11 v revoked; 12 v served", want: shutOut},
		{name: "or was, before", record: "11 v revoked; 12 v served since=10.9"},
		{name: "a service is down, with all the acceptors up", record: lateForZ, want: noNeedlessWait},
		{name: "with a bare majority", record: lateForZ + "9 a0 down", want: noNeedlessWait},
		{name: "with one that has restarted", record: lateForZ + "9 a0 down; 11 a1 booted"},
		{name: "with all up, and one restarted", record: lateForZ + "11 a1 booted", want: noNeedlessWait},
		{name: "with all up, and two restarted", record: lateForZ + "11 a1 booted; 11 a2 booted"},
		{name: "one at a time", record: lateForZ + "11 a1 booted; 12 rig caught-up; 13 a2 booted", want: noNeedlessWait},
		{name: "or so far apart that status need not say so", record: "10 c begun z=1; 11 a1 booted; 17.1 a2 booted; 18 s locked; 9 z down; 30 s released aborted", want: noNeedlessWait},
		{name: "or not quite", record: "10 c begun z=1; 11 a1 booted; 16.9 a2 booted; 18 s locked; 9 z down; 30 s released aborted"},
		{name: "two, after one that was all but over", record: lateForZ + "9.5 a1 booted; 10.5 rig caught-up; 11 a1 booted; 11 a2 booted"},
		{name: "or too late to matter", record: lateForZ + "11 a1 booted; 15.3 a2 booted", want: noNeedlessWait},
		{name: "or before it began", record: lateForZ + "8.9 a1 booted; 11 a2 booted", want: noNeedlessWait},
		{name: "or after it was saved", record: lateForZ + "10.5 c told aborted; 11 a1 booted; 11 a2 booted", want: noNeedlessWait},
		{name: "or long before it was", record: lateForZ + "11 a1 booted; 11 a2 booted; 14.9 d looked-up aborted", want: noNeedlessWait},
		{name: "two restarted, and the service is back", record: lateForZ + "11 a1 booted; 11 a2 booted; 14.9 z up", want: locksFreed},
		{name: "two restarted, and the first service does not exist", record: typo + "14.9 c looked-up unknown since=10; 11 a1 booted; 11 a2 booted; 26.9 inspector looked-up unknown since=22"},
		{name: "and the caller is not told so in time", record: typoLookup + "11 a1 booted; 11 a2 booted", want: answeredTypo},
		{name: "or only one", record: typoLookup + "11 a1 booted", want: answeredTypo},
		{name: "or two, after catching up", record: typo + "11 a0 booted; 12 rig caught-up; 14 a0 booted; 14 a1 booted; 28 c looked-up unknown since=20", want: answeredTypo},
		{name: "or that, after a replacement", record: typo + "11 a0 disk-lost text=replaced; 11 a0 booted; 12 rig caught-up; 14 a0 booted; 14 a1 booted; 24.9 c looked-up unknown since=20"},
		{name: "or none, after a replacement", record: typo + "11 a0 disk-lost text=replaced; 11 a0 booted; 12 rig caught-up; 28 c looked-up unknown since=20", want: answeredTypo},
		{name: "or two before it began", record: typoLookup + "8.9 a1 booted; 8.9 a2 booted", want: answeredTypo},
		{name: "or one, after another in its epoch", record: "8 d begun tx=early; 8.1 d told aborted tx=early; " + typo + "8.5 a1 booted; 11 a2 booted; 26.9 inspector looked-up unknown since=22"},
		{name: "or after another before its epoch", record: typo + "8.5 a1 booted; 11 a2 booted; 26.9 inspector looked-up unknown since=22", want: answeredTypo},
		{name: "or after it was answered", record: typo + "10.5 d looked-up aborted; 11 a1 booted; 11 a2 booted; 20 c looked-up unknown since=12", want: answeredTypo},
		{name: "or it is submitted", record: typo + "11 a1 booted; 11 a2 booted; 18 c told unknown since=10", want: answeredTypo},
		{name: "another cluster aborts a part", record: commit + "11 s-astray meddled aborted", want: foreignParts},
		{name: "a client whose services are all down", record: waiting + "9 a0 down; 9 s down"},
		{name: "a lookup whose first service is down", record: "10 c begun z=1 first=z; 18 c looked-up unknown since=10; 9 a0 down; 9 z down"},
		{name: "or another", record: "10 c begun z=1 first=s; 18 c looked-up unknown since=10; 9 a0 down; 9 z down", want: noNeedlessWait},
		{name: "or does not exist", record: typoLookup + "9 a0 down"},
		{name: "that, with all the acceptors up", record: typoLookup, want: answeredTypo},
		{name: "with all up, and a bad disk", record: typoLookup + "11 a0 disk-lost", want: answeredTypo},
		{name: "with all up, and its other service down", record: typoLookup + "9 s down", want: answeredTypo},
		{name: "with the last back for long enough", record: typoLookup + "9 a0 down; 12.9 a0 up", want: answeredTypo},
		{name: "with the last back for less", record: typoLookup + "9 a0 down; 13.1 a0 up"},
		{name: "a lookup whose second service does not exist", record: "10 c begun typo=1 first=s; 18 c looked-up unknown since=10; 9 a0 down", want: answered},
		{name: "a submit whose first service does not exist", record: typo + "18 c told unknown since=10; 9 a0 down", want: answeredTypo},
		{name: "repeated to an agent that has just refused it", record: typo + "1 c-agent booted; 10.1 c told invalid; 19 c told unknown since=11; 9 a0 down", want: answeredTypo},
		{name: "or to one that has restarted", record: typo + "10.5 c-agent booted; 19 c told unknown since=11; 9 a0 down"},
		{name: "a lock whose first service does not exist", record: typo + "10.2 s locked; 20 s released aborted; 9 a0 down", want: locksFreed},
		{name: "a restart that was not over", record: lateForZ + "9 a0 down; 9.1 a1 booted"},
		{name: "one that was", record: lateForZ + "9 a0 down; 8.9 a1 booted", want: noNeedlessWait},
		{name: "called late too soon", record: begin + "24.9 c told refused stale", want: inTime},
		{name: "called late, and late", record: begin + "25.1 c told refused stale"},
		{name: "called late after a restart", record: begin + "12 a0 down; 13 a0 up; 20 c told refused stale"},
		{name: "a client whose only real service is down", record: "10 c begun typo=1; 18 c told unknown since=10; 9 a0 down; 9 s down"},
		{name: "a crash", record: "11 a0 broke", want: keepsRunning},

		{name: "forced with two disks lost", record: lost + "30 inspector looked-up unknown since=22"},
		{name: "forced with one", record: begin + "11 a0 disk-lost; 20 rig forced aborted", want: lastResort},
		{name: "forced in a later epoch", record: begin + "9 a0 disk-lost; 9 a1 disk-lost; 20 rig forced aborted", want: lastResort},
		{name: "force refused", record: begin + "11 rig forced refused"},
		{name: "a client is told the forced outcome", record: lost + "21 d looked-up aborted", want: lastResort},
		{name: "a client is told the other", record: lost + "21 d looked-up committed", want: oneOutcome},
		{name: "no answer at the end, with one disk lost", record: begin + "11 a0 disk-lost; 30 inspector looked-up unknown", want: answered},
		{name: "or two, one at a time", record: begin + "11 a0 disk-lost; 12 rig caught-up; 13 a1 disk-lost; 30 inspector looked-up unknown", want: answered},
		{name: "a drain", record: vote + "12 s released aborted; 12.1 s drained since=11"},
		{name: "a drain that does not wait", record: vote + "12 s drained since=11; 13 s booted", want: drains},
		{name: "a drain that waits too long", record: "17.1 s drained since=11", want: drains},

		{name: "a lock within the bound", record: vote + "15.19 s released aborted"},
		{name: "a lock just over it", record: vote + "15.21 s released aborted", want: locksFreed},
		{name: "a lock never freed", record: vote + "20 rig noted", want: locksFreed},
		{name: "a hung handler's key, taken in time", record: rival + "15.19 s locked tx=t0"},
		{name: "taken too late", record: rival + "15.21 s locked tx=t0", want: locksFreed},
		{name: "said to be free, but never taken", record: rival + "13 s released aborted", want: locksFreed},
		{name: "held at the end", record: begin + "11 s still-held", want: locksFreed},
		{name: "a minority and the client excuse nothing", record: late + "10.3 a0 down; 10.3 c down", want: locksFreed},
		{name: "a majority out", record: late + "11 a0 down; 11 a1 down; 15.1 a1 up"},
		{name: "a majority back for long enough", record: late + "11 a0 down; 11 a1 down; 14.9 a1 up", want: locksFreed},
		{name: "a majority that cannot talk", record: late + "11 a0 down; 11 a1 cut to=a2"},
		{name: "a participant cut off one way", record: late + "11 * cut to=s"},
		{name: "one replica dead", record: late + "11 s-a down", want: locksFreed},
		{name: "both replicas out", record: late + "11 s-a down; 11 * cut to=s-b"},
		{name: "a participant whose agent is dead", record: late + "11 s-agent down"},
		{name: "a disk lost since minting", record: late + "11 a0 down; 11 a1 disk-lost", want: locksFreed},
		{name: "two disks lost since minting", record: late + "11 a0 disk-lost; 11 a1 disk-lost"},
		{name: "two, before their group retired", record: late + "10.05 a0 disk-lost; 10.05 a1 disk-lost; 10.1 a0 retired; 10.1 a1 retired; 10.1 a2 retired"},
		{name: "one, before that", record: late + "10.05 a0 disk-lost; 10.1 a0 retired; 10.1 a1 retired; 10.1 a2 retired", want: locksFreed},
		{name: "two, after that", record: late + "10.1 a0 retired; 10.1 a1 retired; 10.1 a2 retired; 12 a0 disk-lost; 12 a1 disk-lost", want: locksFreed},
		{name: "two, one at a time", record: late + "11 a0 disk-lost; 11.5 rig caught-up; 12 a1 disk-lost; 12 a2 down", want: locksFreed},
		{name: "a disk lost before minting", record: late + "11 a0 down; 9.9 a1 disk-lost", want: locksFreed},
		{name: "a disk that caught up", record: late + "11 a0 down; 11 a1 disk-lost; 12 rig caught-up", want: locksFreed},
		{name: "a restart", record: late + "11 a0 down; 11 a1 booted", want: locksFreed},
		{name: "a lock lost with its process", record: vote + "11 s booted; 20 rig noted"},
		{name: "a lock restored and kept", record: vote + "11 s booted; 11.1 s restored; 20 rig noted", want: locksFreed},
		{name: "a client left waiting", record: begin + "18 c told unknown since=10", want: answered},
		{name: "a client cut off", record: begin + "18 c told unknown since=10; 12 c cut to=*"},
		{name: "a wait, with a disk lost between the epoch and the id", record: earlier + waiting + "9.2 a0 down; 9.01 a1 disk-lost", want: answered},
		{name: "a wait, with a disk lost since minting", record: waiting + "9.2 a0 down; 11 a1 disk-lost", want: answered},
		{name: "a lookup, with a disk lost since minting", record: looking + "9.2 a0 down; 11 a1 disk-lost"},
		{name: "a lookup, with a disk lost before minting", record: earlier + looking + "9.2 a0 down; 9.5 a1 disk-lost", want: answered},
		{name: "a lookup, with only that disk out", record: looking + "11 a1 disk-lost", want: answered},
		{name: "a lookup, with a restart", record: looking + "9.2 a0 down; 11 a1 booted", want: answered},
		{name: "a lookup of what a service has since learned", record: looking + "9.2 a0 down; 11 a1 disk-lost; 12 s learned aborted", want: answered},
		{name: "a wait, through an agent that has the transaction", record: waiting + "1 c-agent booted; 9.2 a0 down; 11 a1 disk-lost", want: answered},
		{name: "a wait, through one that has only its id", record: waiting + "10.5 c-agent booted; 9.2 a0 down; 11 a1 disk-lost"},
		{name: "short waits that add up", record: begin + "13 c told unknown since=10; 15.2 c told aborted since=13.1", want: answered},
		{name: "short waits far apart", record: begin + "13 c told unknown since=10; 17 c told aborted since=14"},
		{name: "a wait, with a disk lost before the epoch began", record: earlier + waiting + "9.2 a0 down; 8.99 a1 disk-lost", want: answered},
		{name: "a wait, with a disk lost in another epoch", record: "9 c begun tx=e-t0; 9.1 c told aborted tx=e-t0;" + waiting + "9.2 a0 down; 9.01 a1 disk-lost", want: answered},
		{name: "a wait, with that disk caught up", record: waiting + "9.2 a0 down; 11 a1 disk-lost; 12 rig caught-up", want: answered},
		{name: "a wait, with only that disk out", record: waiting + "11 a1 disk-lost", want: answered},
		{name: "a wait, with a disk lost while Begin waited for an epoch", record: "10 c begun since=9.8; 18 c told unknown since=10; 9.2 a0 down; 9.9 a1 disk-lost", want: answered},
		{name: "a lock, with a disk lost while Begin waited for an epoch", record: "10 c begun since=9.8; 10.2 s locked; 20 s released aborted; 9.2 a0 down; 9.9 a1 disk-lost", want: locksFreed},
		{name: "a lock, with a disk lost between the epoch and the id", record: earlier + late + "9.2 a0 down; 9.01 a1 disk-lost", want: locksFreed},
	} {
		t.Run(c.name, func(t *testing.T) {
			expectViolations(t, parse(t, cluster+c.record), settings{Retention: time.Minute}, c.want)
		})
	}
}

func TestEveryLookupThatIsExcusedForATypoIsCounted(t *testing.T) {
	for record, want := range map[string]int{
		typoLookup + "9 a0 down":            1,
		typoLookup + "9 a0 down; 9 a1 down": 0, // it needs no such excuse
		typoLookup:                          0, // it gets none
	} {
		v := check(parse(t, "0 a0 joined; 0 a1 joined; 0 a2 joined;"+record), settings{})
		if got := v.counts[excusedTypos]; got != want {
			t.Errorf("%s: counted %d, want %d", record, got, want)
		}
	}
}

func TestLocksMayNotWaitForASlowService(t *testing.T) {
	s := settings{Stores: map[string]string{"z": "plain"}, Habits: habits{Slow: true}}
	for end, want := range map[string]string{"10.6": "", "10.8": slowAlone} {
		expectViolations(t, parse(t, "0 a0 joined; 10 c begun z=1; 10.2 s locked;"+end+" s released aborted"), s, want)
	}
}

func TestAnIdleRunFails(t *testing.T) {
	if v := check(nil, settings{}); len(v.violations) != 1 || v.violations[0].promise != exercised {
		t.Errorf("got %v", v.violations)
	}
}

func TestATenthOfTheTriesForOneRowMustCommit(t *testing.T) {
	for others, want := range map[int]int{9: 0, 10: 1} {
		var c checker
		c.checkHotShare(append(slices.Repeat([]*transaction{{outcome: aborted}}, others), &transaction{outcome: committed}))
		if len(c.violations) != want {
			t.Errorf("one commit beside %d aborts gives %v", others, c.violations)
		}
	}
}
