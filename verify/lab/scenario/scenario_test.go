package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func mustParse(t *testing.T, text string, overrides ...string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOverrides(t *testing.T) {
	got := mustParse(t, "[load]\nrate = 5\nkeys = 7", "load.rate=3000", "duration=5s", `name="a b"`,
		"load.participants=[3,4]", "load.locking=exclusive", "network.loss=0.2", "seed=9")
	want := Default()
	want.Name, want.Seed, want.Duration.Duration, want.Network.Loss = "a b", 9, 5*time.Second, 0.2
	want.Load.Rate, want.Load.Keys, want.Load.Participants, want.Load.Locking = 3000, 7, []int{3, 4}, "exclusive"
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
	if s := mustParse(t, `event = [{do = "shift"}]`, "duration=5s"); len(s.Events) != 1 {
		t.Errorf("an override left %d events of 1", len(s.Events))
	}
	for _, bad := range []string{"load.rat=1", "load.rate", "load.rate=fast", "duration=5", "network.loss=2"} {
		if _, err := Parse(nil, bad); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

func TestMistakesAreErrors(t *testing.T) {
	for text, want := range map[string]string{
		"colour = 1":                         `unknown key "colour"`,
		"[load]\nrat = 1":                    `line 2: unknown key "load.rat"`,
		"[load]\nrate = nan":                 "load.rate",
		"[load]\nparticipants = [1, 2, 3]":   "[least, most]",
		"[load]\nparticipants = [3, 2]":      "participants[1]",
		"[cluster]\nacceptors = 2":           "must be odd",
		"[cluster]\nqueue_statements = true": "queue_statements needs",
		"[cluster]\none_server = true":       "one_server needs",
		"[cluster]\nreplicas = 2":            "SQL store",
		"[cluster]\ndisk = 'mine'":           "cluster.disk",
		`event = [{do = "explode"}]`:         "unknown event",
		`event = [{do = "kill"}]`:            "needs target",
		`event = [{do = "shift", loss = 1}]`: "means nothing here",
		`event = [{do = "shift", x = 1}]`:    "unknown key",

		`cluster = {disk = "own", system = "2pc-etcd"}`:                 "cannot be applied",
		`network = {loss_slot = "1ms", loss_burst = 4}`:                 "give only one",
		`event = [{do = "shift", every = "0s"}]`:                        "every",
		`event = [{do = "shift", every = "1ms"}]`:                       "more than",
		`event = [{do = "load", locking = "none"}]`:                     "locking",
		`event = [{do = "kill", target = ["server:0"]}]`:                "unknown selector",
		`event = [{do = "kill", target = ["zone:all"]}]`:                "unknown selector",
		`event = [{do = "kill", target = ["client:-1"]}]`:               "unknown selector",
		`event = [{do = "kill", target = ["acceptor:3"]}]`:              "no acceptor:3",
		`event = [{do = "rollback", target = ["acceptor:0"]}]`:          "needs age",
		`event = [{do = "slow", by = "1s", target = ["acceptor:any"]}]`: "only a service",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", text, err, want)
		}
	}
}

func names(p *Plan, processes []int) string {
	var all []string
	for _, i := range processes {
		all = append(all, p.Processes[i].Name)
	}
	return strings.Join(all, " ")
}

func TestSelectors(t *testing.T) {
	const cluster = "\n[cluster]\nservices = 8\nservice_processes = 2\nclients = 2\nzones = 2"
	for _, c := range []struct{ event, targets, from string }{
		{`do = "kill", target = ["service:5"]`, "service-5", ""},
		{`do = "kill", target = ["service:all"]`, "services-0 services-1", ""},
		{`do = "kill", target = ["client:any", "client:any"]`, "client-0 client-1", ""},
		{`do = "kill", target = ["zone:1"]`, "acceptor-1 services-1 client-1", ""},
		{`do = "slow", by = "1s", target = ["zone:1"]`, "services-1", ""},
		{`do = "shift"`, "client-0 client-1", ""},
		{`do = "cut", target = ["zone:0"]`, "acceptor-0 acceptor-2 services-0 client-0", "acceptor-1 services-1 client-1"},
		{`do = "cut", target = ["acceptor:0"], from = ["service:3"]`, "acceptor-0", "service-3"},
	} {
		p := mustParse(t, "event = [{"+c.event+"}]"+cluster).Plan()
		if targets, from := names(p, p.Faults[0].Targets), names(p, p.Faults[0].From); targets != c.targets || from != c.from {
			t.Errorf("%s: got %q from %q, want %q from %q", c.event, targets, from, c.targets, c.from)
		}
	}
}

func TestReplicasAndDatabases(t *testing.T) {
	parse := func(event string) (*Scenario, error) {
		return Parse([]byte("event = [{" + event + "}]\ncluster = {services = 8, service_processes = 2, replicas = 2, store = 'postgres'}"))
	}
	for _, c := range []struct{ target, processes, databases string }{
		{"service:5", "service-5-replica-0 service-5-replica-1", ""},
		{"replica:1", "services-0-replica-1 services-1-replica-1", ""},
		{"database:5", "", "services-1-replica-0"},
		{"database:all", "", "services-0-replica-0 services-1-replica-0"},
	} {
		s, err := parse(`do = "kill", target = ["` + c.target + `"]`)
		if err != nil {
			t.Fatal(err)
		}
		p := s.Plan()
		if processes, databases := names(p, p.Faults[0].Targets), names(p, p.Faults[0].Databases); processes != c.processes || databases != c.databases {
			t.Errorf("%s: got %q and the databases of %q", c.target, processes, databases)
		}
	}
	for _, bad := range []string{
		`do = "pause", target = ["database:0"]`, `do = "kill", target = ["database:0", "client:0"]`,
		`do = "wipe", target = ["service:0"]`, `do = "kill", target = ["replica:2"]`,
	} {
		if _, err := parse(bad); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

func TestCutDirections(t *testing.T) {
	p := mustParse(t, `event = [
		{do = "cut", target = ["acceptor:0", "acceptor:1"], from = ["acceptor:all"]},
		{do = "cut", target = ["acceptor:0"], one_way = true}]`).Plan()
	both, oneWay := &p.Faults[0], &p.Faults[1]
	got := []bool{both.Drops(0, 1), both.Drops(2, 0), both.Drops(0, 3), oneWay.Drops(0, 3), oneWay.Drops(3, 0)}
	if want := []bool{true, true, false, true, false}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTimeline(t *testing.T) {
	p := mustParse(t, `duration = "10s"
		event = [
			{do = "pause", target = ["client:0"], at = "1s", for = "3s", every = "4s"},
			{do = "kill", target = ["client:1"], at = "2s"},
			{do = "wipe", target = ["acceptor:0"], at = "3s"},
			{do = "shift", at = "10s"}]`).Plan()
	type span struct {
		do         Action
		start, end time.Duration
		permanent  bool
	}
	var got []span
	for _, f := range p.Faults {
		got = append(got, span{f.Event.Do, f.Start / time.Second, f.End / time.Second, f.Permanent})
	}
	want := []span{{Pause, 1, 4, false}, {Kill, 2, 10, true}, {Wipe, 3, 3, false}, {Pause, 5, 8, false}, {Pause, 9, 10, false}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestDrawnScenariosKeepToTheFaultModel(t *testing.T) {
	seen := make(map[Action]bool)
	for seed := range int64(200) {
		text, err := Draw(seed).TOML()
		if err != nil {
			t.Fatal(err)
		}
		s := mustParse(t, string(text))
		if !reflect.DeepEqual(s, Draw(seed)) {
			t.Fatalf("seed %d changed on its way through\n%s", seed, text)
		}
		var quietSince time.Duration // the end of the faults so far
		unrepaired := false
		for _, f := range s.Plan().Faults {
			seen[f.Event.Do] = true
			unrepaired = unrepaired && f.Start-quietSince < 8*time.Second
			if f.Event.Do.LosesDisk() {
				if unrepaired || len(f.Targets) != 1 || f.Targets[0] >= s.Cluster.Acceptors {
					t.Fatalf("seed %d has more than one acceptor's bad disk at %v", seed, f.Start)
				}
				unrepaired = true
			}
			quietSince = max(quietSince, f.End)
		}
	}
	for action := range grammar {
		if !seen[action] && action != AddGroup && action != RemoveGroup && action != AddShard {
			t.Errorf("%s is never drawn", action)
		}
	}
}

func TestLaterSeedsDrawSteps(t *testing.T) {
	var keyedSteps bool
	for seed := range int64(20) {
		if style := Draw(seed).Load.Style; style != Batch {
			t.Errorf("seed %d has the style %s", seed, style)
		}
		text, err := Draw(FirstStepsSeed + seed).TOML()
		if err != nil {
			t.Fatal(err)
		}
		load := mustParse(t, string(text)).Load
		if load.Style == Batch {
			t.Errorf("seed %d has neither steps nor results", FirstStepsSeed+seed)
		}
		keyedSteps = keyedSteps || load.Style == Steps && load.Keyed > 0
	}
	if !keyedSteps {
		t.Error("no seed has steps with keys")
	}
}

// A freeze shows only if a majority can talk for 5 s while the fault that causes it is still in force.
func TestDrawnScenariosHaveLongFaultsAndBlackouts(t *testing.T) {
	const seeds, p4 = 200, 5 * time.Second
	long, blackouts := make(map[Action]bool), make(map[string]bool)
	for seed := range int64(seeds) {
		s := Draw(seed)
		plan := s.Plan()
		down := func(at time.Duration) (n int) {
			for i := range plan.Processes {
				if slices.ContainsFunc(plan.Faults, func(f Fault) bool { return f.Event.Do.Kills() && f.InForce(at) && f.Hits(i) }) {
					n++
				}
			}
			return n
		}
		for _, f := range plan.Faults {
			long[f.Event.Do] = long[f.Event.Do] || f.End-f.Start > p4
			if minority := s.Cluster.Acceptors / 2; f.Event.Do.LosesDisk() && down(f.Start) == len(plan.Processes) &&
				down(f.End) == minority && down(f.End+p4) == minority {
				blackouts[fmt.Sprint(f.Event.Do, " of ", s.Cluster.Acceptors)] = true
			}
		}
	}
	for _, action := range []Action{Kill, PowerLoss, Pause, Cut, FullDisk, Wipe} {
		if !long[action] {
			t.Errorf("no %s outlasts %v", action, p4)
		}
	}
	if len(blackouts) != 6 {
		t.Errorf("want a blackout with each of three kinds of bad disk, in groups of 3 and of 5; got %v", blackouts)
	}
}

func TestAServiceThatLosesPowerTakesItsDatabaseWithIt(t *testing.T) {
	for event, want := range map[string]string{
		`do = "power-loss", target = ["service:all", "acceptor:0"]`: "services-0-replica-0 services-1-replica-0",
		`do = "power-loss", target = ["service:1"]`:                 "service-1-replica-0",
		`do = "power-loss", target = ["replica:0"]`:                 "",
		`do = "kill", target = ["service:all"]`:                     "",
	} {
		plan := mustParse(t, `event = [{at = "1s", for = "2s", `+event+`}]
			cluster = {store = "postgres", replicas = 2, services = 8, service_processes = 2}`).Plan()
		var crashed []int
		for _, f := range plan.Faults {
			if f.Start == time.Second && f.End == 3*time.Second {
				crashed = append(crashed, f.Databases...)
			}
		}
		if got := names(plan, crashed); got != want {
			t.Errorf("%s crashes the databases of %q, want %q", event, got, want)
		}
	}
}

// FuzzParse demands that whatever is accepted has a plan, and one that serves every service once.
func FuzzParse(f *testing.F) {
	shipped, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(shipped) == 0 {
		f.Fatalf("no scenarios found: %v", err)
	}
	for _, path := range shipped {
		text, err := os.ReadFile(path)
		if err == nil {
			_, err = Parse(text)
		}
		if err != nil {
			f.Fatalf("%s: %v", path, err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		plan := s.Plan()
		var served []int
		for _, p := range plan.Processes {
			served = append(served, p.Services...)
		}
		slices.Sort(served)
		if stores := s.Cluster.Services + s.ShardedServices()*(s.MostShards()-1); len(served) != stores*s.Cluster.Replicas || len(slices.Compact(served)) != stores {
			t.Errorf("the processes do not serve each of %d services once for each replica", s.Cluster.Services)
		}
		if !reflect.DeepEqual(plan, s.Plan()) {
			t.Error("one seed gave two plans")
		}
	})
}
