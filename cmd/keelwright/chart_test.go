package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

const (
	firstValues   = "--set image.repository=keelwright " // all that the first chart needed
	leastValues   = firstValues + "--set groupSize=6 "
	exampleValues = "--values ../examples/values.yaml "
)

func TestChartLintsAndRefusesMistakes(t *testing.T) {
	t.Parallel()
	for _, values := range []string{leastValues, exampleValues} {
		if _, err := helm("lint", "--strict "+values); err != nil {
			t.Error(err)
		}
	}
	for flags, want := range map[string]string{
		firstValues:                                              "set groupSize",
		"--set groupSize=6":                                      "set image.repository",
		leastValues + "--set groupSize=2":                        "groupSize",
		leastValues + "--set groupSizes.0=8":                     "groupSizes",
		leastValues + "--set groupSize=4,zones={a,b,c}":          "2 of group 0's 4 acceptors",
		leastValues + "--set groupSize=3,zones={a,b}":            "2 of group 0's 3 acceptors",
		leastValues + "--set groupSize=3,spares=1":               "four or six can take spares",
		leastValues + "--set replicas=5":                         "replicas",
		leastValues + "--set zones={east,west}":                  "3 of group 0's 6 acceptors",
		leastValues + "--set certManager.enabled=true":           "needs issuerRef.name",
		exampleValues + "--set certManager.idsAreReserved=false": "for any namespace",
		exampleValues + "--set-json networkPolicy.console=[]":    "select the controller's pods",
		exampleValues + "--set console.url=http://ops":           "console.url must be",
	} {
		if _, err := helm("template kw", flags); err == nil || !strings.Contains(strings.SplitN(err.Error(), "\n", 2)[1], want) {
			t.Errorf("with %q: %v, want an error that says %q", flags, err, want)
		}
	}
	misspelt := strings.Replace(deployed("helm/examples/sidecar.yaml"), "restartPolicy:", "restartPolice:", 1)
	if _, err := inChartTools([]byte(misspelt), "run", "."); err == nil || !strings.Contains(err.Error(), "unknown field") {
		t.Errorf("validating a misspelt field: %v", err)
	}
}

func TestUpgradingTheChartResizesNoGroup(t *testing.T) {
	t.Parallel()
	// It plays as much of Kubernetes as Helm asks for, with a release that has a group of three.
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/apis/policy/v1":
			io.WriteString(w, `{"groupVersion": "policy/v1", "resources": [{"name": "poddisruptionbudgets", "namespaced": true, "kind": "PodDisruptionBudget"}]}`)
		case strings.HasSuffix(r.URL.Path, "/poddisruptionbudgets/kw-group-0"):
			io.WriteString(w, `{"apiVersion": "policy/v1", "kind": "PodDisruptionBudget", "spec": {"minAvailable": 2}}`)
		case strings.HasSuffix(r.URL.Path, "/poddisruptionbudgets/kw-group-2"):
			io.WriteString(w, `{"apiVersion": "policy/v1", "kind": "PodDisruptionBudget", "metadata": {"annotations": {"keelwright-spares": "1"}}, "spec": {"minAvailable": 6}}`)
		default:
			http.NotFound(w, r)
		}
	}))
	defer api.Close()
	upgrade := firstValues + "--is-upgrade --dry-run=server --kubeconfig " + os.DevNull + " --kube-apiserver " + api.URL
	for flags, want := range map[string]int{"": 3, " --set groups={0,1},groupSizes.1=6": 9} {
		manifests, err := helm("template kw", upgrade+flags)
		if got := strings.Count(string(manifests), "serviceName: kw-acceptor-"); got != want {
			t.Errorf("an upgrade with %q has %d acceptors, want %d: %v", flags, got, want, err)
		}
	}
	for flags, want := range map[string]int{"": 1, ",spares=0": 0, ",spares=2": 2} {
		manifests, err := helm("template kw", upgrade+" --set groups={2},groupSize=6"+flags)
		if got := strings.Count(string(manifests), "serviceName: kw-spare-2-"); got != want || !strings.Contains(string(manifests), fmt.Sprint("minAvailable: ", 5+want)) {
			t.Errorf("an upgrade with %q of a group with one spare has %d, want %d and a budget that counts them: %v", flags, got, want, err)
		}
	}
	if _, err := helm("template kw", upgrade+" --set groupSize=6"); err == nil || !strings.Contains(err.Error(), "cannot be resized to 6") {
		t.Errorf("an upgrade to another size: %v", err)
	}
}

func TestChartKeepsKeysAndMembersApart(t *testing.T) {
	t.Parallel()
	objects := render(t, exampleValues+"--set-json networkPolicy.metrics=[] --set-json networkPolicy.clients=[] --set-json networkPolicy.console=[] --set console.ingress.enabled=false")
	selected := func(selector map[string]any) (pods, zones []string) {
		for _, o := range objects {
			pod, matches := o.Spec.Template, true
			for label, value := range selector {
				matches = matches && pod.Metadata.Labels[label] == value
			}
			if matches {
				pods, zones = append(pods, o.Metadata.Name), append(zones, pod.Spec.NodeSelector["topology.kubernetes.io/zone"])
			}
		}
		return pods, zones
	}
	readers, budgets := map[string][]string{}, 0
	for _, o := range objects {
		name := o.Metadata.Name
		for _, v := range o.Spec.Template.Spec.Volumes {
			for _, s := range v.sources() {
				readers[s.Name] = append(readers[s.Name], name)
			}
		}
		switch o.Kind {
		case "Service":
			if pods, _ := selected(o.Spec.Selector); !slices.Equal(pods, []string{name}) {
				t.Errorf("the service %s leads to %q", name, pods)
			}
		case "PodDisruptionBudget":
			budgets++
			want := slices.Repeat([]string{"east", "west", "north"}, map[string]int{"kw-group-0": 1, "kw-group-1": 2}[name])
			if pods, zones := selected(o.Spec.Selector["matchLabels"].(map[string]any)); o.Spec.MinAvailable != len(want)-1 || !slices.Equal(zones, want) {
				t.Errorf("%s keeps %d of %q, which are in %q", name, o.Spec.MinAvailable, pods, zones)
			}
		case "NetworkPolicy":
			if slices.ContainsFunc(o.Spec.Ingress, func(rule struct{ From []any }) bool { return len(rule.From) == 0 }) {
				t.Errorf("%s has a rule that admits everybody", name)
			}
		}
	}
	delete(readers, "corporate-roots") // which holds no key
	for secret, pods := range readers {
		if !slices.Equal(pods, []string{strings.TrimSuffix(secret, "-tls")}) {
			t.Errorf("%q can read %s", pods, secret)
		}
	}
	if len(readers) != 2*11 || budgets != 2 {
		t.Errorf("%d Secrets and %d budgets, want two Secrets for each of 11 pods, and a budget for each of 2 groups", len(readers), budgets)
	}
}

// spec-27003. The scheduler evens out only the pods that a constraint selects, so a spare among them could stand for a member.
func TestChartSpreadsAGroupsMembersWithoutItsSpares(t *testing.T) {
	t.Parallel()
	pods := slices.DeleteFunc(render(t, leastValues+"--set groups={0,1},spares=1"), func(o object) bool { return len(o.Spec.Template.Spec.TopologySpreadConstraints) == 0 })
	for _, pod := range pods {
		var with []string
		for _, other := range pods {
			if pod.Spec.Template.Spec.TopologySpreadConstraints[0].LabelSelector.matches(other.Spec.Template.Metadata.Labels) {
				with = append(with, other.Metadata.Name)
			}
		}
		name, want := pod.Metadata.Name, 6
		if strings.Contains(name, "spare") {
			want = 1
		}
		if len(with) != want || !slices.Contains(with, name) {
			t.Errorf("%s is spread together with %q", name, with)
		}
	}
	if len(pods) != 2*7 {
		t.Errorf("%d pods are spread, want the 7 of each of 2 groups", len(pods))
	}
}

// askConsole repeats a request of the chart's console, as its ingress would pass it on, until the answer says want.
func (k *kubelet) askConsole(path, want string) {
	k.Helper()
	var body []byte
	for ; k.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		r := must(http.NewRequestWithContext(k.ctx, http.MethodGet, "http://"+k.address("kw-console:7480")+"/keelwright/"+path, nil))
		r.Host, r.Header["Authorization"] = "ops.example.com", []string{"Bearer " + string(k.stored["kw-console"]["token"])}
		if response, err := http.DefaultClient.Do(r); err == nil {
			body, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if strings.Contains(string(body), want) {
			return
		}
	}
	k.Fatalf("the console's %s never said %q:\n%s", path, want, body)
}

// This follows docs/guides/kubernetes.md, with the profiles that init makes.
func TestChartsPodsCommitGrowAndLoseAVolume(t *testing.T) {
	k := newKubelet(t, slices.Concat(render(t, exampleValues+"--set certManager.enabled=false"), validate(t, []byte(deployed("helm/examples/sidecar.yaml")))))
	k.ok("init c --services yard --acceptors " + k.group(0, 3))
	k.ok("issue admin console --authority c/authority.toml")
	k.ok("issue client yard yard --authority c/authority.toml")
	pods := map[int]*exec.Cmd{}
	startAcceptors := func(ids ...int) {
		for _, id := range ids {
			k.storeFile(fmt.Sprint("kw-acceptor-", id), "profile.toml", fmt.Sprintf("c/acceptor-%d/acceptor.toml", id))
			pods[id] = k.run(fmt.Sprint("kw-acceptor-", id), "acceptor")
		}
		for _, id := range ids {
			k.awaitReady(fmt.Sprint("kw-acceptor-", id))
		}
	}
	startAcceptors(0, 1, 2)
	k.storeFile("kw-admin", "profile.toml", "c/admin.toml")
	k.run("kw-admin", "admin")
	k.storeFile("kw-console", "profile.toml", "c/admins/console.toml")
	k.store("kw-console", "token", []byte("0123456789abcdef"))
	k.run("kw-console", "console")
	k.exec("status", "3 of 3 acceptors are serving")

	postgres := must(localdb.New(localdb.Postgres))
	t.Cleanup(func() { postgres.Close() })
	db := must(postgres.Open(""))
	defer db.Close()
	must(db.ExecContext(k.ctx, "CREATE TABLE bays (booking text)"))
	k.store("yard-database", "url", []byte(postgres.DSN("")))
	k.storeFile("yard-keelwright", "service.toml", "c/services/yard.toml")
	k.storeFile("yard-keelwright", "client.toml", "c/clients/yard.toml")
	k.run("yard", "agent")
	application, _ := k.prepare("yard", "application")
	socket := strings.TrimPrefix(application.Env[len(application.Env)-1], "KEELWRIGHT_AGENT=")
	pool := must(reference.NewPool(k.ctx, postgres.DSN("")))
	defer pool.Close()
	library := reference.Open(k.ctx, socket, pool, func(s *reference.Scope, payload []byte) ([]byte, error) {
		_, _, err := s.Conn().Query("INSERT INTO bays VALUES ($1)", string(payload))
		return nil, err
	})
	for !library.Connected() && k.ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	k.exec("status", "0, 1, 2")
	reply := library.Do(stream.Request{Op: "exec", ReadYourWrites: true, Ops: []stream.Op{{Service: "yard", Payload: []byte("HL-7")}}}, nil)
	var booked string
	if err := db.QueryRowContext(k.ctx, "SELECT booking FROM bays").Scan(&booked); reply.Error != nil || booked != "HL-7" {
		t.Fatalf("the commit returned %+v, and the database has %q (%v)", reply.Error, booked, err)
	}
	k.askConsole("api/transactions?service=yard&outcome=committed", reply.Tx)

	k.terminate(pods[2])
	if err := os.RemoveAll(k.folder("kw-acceptor-2", "data")); err != nil {
		t.Fatal(err)
	}
	startAcceptors(2)
	k.exec("tx "+reply.Tx, "committed: every service")

	adding := k.start("add c --acceptors "+k.group(1, 6), nil)
	k.eventually("credentials --authority c/authority.toml", "acceptor/acceptor-21")
	startAcceptors(16, 17, 18, 19, 20, 21)
	if err := adding.Wait(); err != nil {
		t.Fatalf("adding a group: %v\n%s", err, adding.Stderr)
	}
	k.exec("status --json", `"serving": 9`)
}

// This follows "Install" in docs/guides/kubernetes.md.
func TestChartsSpareTakesASeat(t *testing.T) {
	k := newKubelet(t, render(t, leastValues+"--set spares=1,zones={east,west,north}"))
	k.ok("init c --spare-after 3s --acceptors " + k.group(0, 6) + " --spares " + k.address("kw-spare-0-0:7400"))
	machines, pods := []string{"acceptor-0", "acceptor-1", "acceptor-2", "acceptor-3", "acceptor-4", "acceptor-5", "spare-0-0"}, map[string]*exec.Cmd{}
	for _, name := range machines[:6] {
		k.storeFile("kw-"+name, "profile.toml", "c/"+name+"/acceptor.toml")
		pods[name] = k.run("kw-"+name, "acceptor")
	}
	for _, name := range machines[:6] {
		k.awaitReady("kw-" + name)
	}
	k.storeFile("kw-spare-0-0", "profile.toml", "c/spare-0-0/acceptor.toml")
	k.run("kw-spare-0-0", "acceptor")
	k.awaitReady("kw-spare-0-0")
	k.storeFile("kw-admin", "profile.toml", "c/admin.toml")
	k.run("kw-admin", "admin")

	k.terminate(pods["acceptor-3"])
	k.exec("status", "The seat of acceptor 3 has been given to spare-0-0.")
	if err := os.RemoveAll(k.folder("kw-acceptor-3", "data")); err != nil {
		t.Fatal(err)
	}
	k.run("kw-acceptor-3", "acceptor")
	k.exec("status", "acceptor-3 waits for a seat")
	for _, name := range machines {
		k.awaitReady("kw-" + name)
	}
}
