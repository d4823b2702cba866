package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func deployed(name string) string {
	return string(must(os.ReadFile(filepath.Join("../../deploy", name))))
}

// get repeats a request until the answer has a given status, and says each of wants.
func (s shell) get(url string, status int, wants ...string) (body string) {
	s.Helper()
	for ; s.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		response, err := http.Get(url)
		if err != nil {
			continue
		}
		body = string(must(io.ReadAll(response.Body)))
		response.Body.Close()
		ok := response.StatusCode == status
		for _, want := range wants {
			ok = ok && strings.Contains(body, want)
		}
		if ok {
			return body
		}
	}
	s.Fatalf("%s never answered %d with %q:\n%s", url, status, wants, body)
	return ""
}

// pod starts an acceptor as the Helm chart does, with a folder for its volume. It returns the base of
// its probes' URLs.
func (s shell) pod(id int) (url string, acceptor *exec.Cmd) {
	address := freeAddress()
	return "http://" + address, s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml --data volume-%[1]d/data --rejoin-if-empty --metrics %s", id, address), nil)
}

func TestProbesAndMetricsOfPods(t *testing.T) {
	s := newShell(t)
	s.found(3)
	first, _ := s.pod(0)
	s.get(first+"/healthz", http.StatusOK)
	s.get(first+"/readyz", http.StatusServiceUnavailable, "needs a majority")
	_, second := s.pod(1)
	_, third := s.pod(2)
	s.get(first+"/readyz", http.StatusOK)
	s.eventually("status -p c/admin.toml", "3 of 3")
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually("status -p c/admin.toml", "0, 1, 2")

	client := s.dial("c/client.toml")
	stop := s.repeat(client, 1, time.Millisecond, op("yard", ""))
	stopDeclined := s.repeat(client, 1, time.Millisecond, op("yard", "no"))
	stopInvalid := s.repeat(client, 1, time.Millisecond, op("nobody", ""))
	for _, series := range []string{
		`commits_total{acceptor="0",group="0"}`, `aborts_total{acceptor="0",cause="declined",group="0"}`,
		`refusals_total{acceptor="0",cause="invalid",group="0"}`, `wait_seconds_sum{acceptor="0",group="0"}`,
		`sync_seconds_sum{acceptor="0",group="0"}`, `link_sent_packets_total{acceptor="0",group="0"}`,
		`service_vote_seconds_sum{acceptor="0",group="0",participant="yard"}`,
		`service_aborts_total{acceptor="0",group="0",participant="yard"}`,
	} {
		for series = "\nkeelwright_" + series + " "; strings.Contains(s.get(first+"/metrics", http.StatusOK, series), series+"0\n"); {
			time.Sleep(50 * time.Millisecond)
		}
	}
	stop()
	stopDeclined()
	stopInvalid()
	id := must(client.Commit(s.ctx, op("yard", "")))

	s.terminate(second)
	s.terminate(third)
	s.get(first+"/readyz", http.StatusServiceUnavailable)
	s.get(first+"/healthz", http.StatusOK)
	metrics := s.get(first+"/metrics", http.StatusOK, `keelwright_serving{acceptor="0",group="0"} 0`, `keelwright_peer_reachable{acceptor="0",group="0",peer="2"} 0`)
	s.pod(1)
	s.pod(2)
	s.eventually("tx -p c/admin.toml "+id.String(), "committed: every service")

	for _, file := range []string{"alerts.yml", "dashboard.json", "../docs/guides/operating.md"} {
		names := regexp.MustCompile(`\b(keelwright|process)_[a-z_]+`).FindAllString(deployed(file), -1)
		if len(names) < 5 {
			t.Errorf("%s names only %q", file, names)
		}
		for _, name := range names {
			if !strings.Contains(metrics, "\n"+name+"{") && !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s names %s, which the acceptor does not export", file, name)
			}
		}
	}
	if strings.Contains(metrics, "nobody") {
		t.Error("a client has added a label of its choosing")
	}
}

// A disruption budget lets the next member go when all are ready, and that one's disk may be lost too.
func TestAPodIsNotReadyUntilItsDiskIsRefilled(t *testing.T) {
	s := newShell(t)
	s.found(3)
	urls, pods := make([]string, 3), make([]*exec.Cmd, 3)
	allReady := func() {
		for _, url := range urls {
			s.get(url+"/readyz", http.StatusOK)
		}
	}
	for id := range pods {
		urls[id], pods[id] = s.pod(id)
	}
	allReady()
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually("status -p c/admin.toml", "0, 1, 2")
	must(s.dial("c/client.toml").Commit(s.ctx, op("yard", "")))

	// With member 2 away, member 1 serves, but cannot close the epochs in which it has forgotten its votes.
	s.terminate(pods[1])
	s.terminate(pods[2])
	if err := os.RemoveAll(filepath.Join(s.dir, "volume-1")); err != nil {
		t.Fatal(err)
	}
	urls[1], _ = s.pod(1)
	s.get(urls[1]+"/readyz", http.StatusServiceUnavailable, "lists of outcomes are missing")
	urls[2], _ = s.pod(2)
	allReady()
}

// Neither says who can reach the machine, and the port asks for no credential.
func TestTheImageAndTheUnitServeMetricsOnlyOnLoopback(t *testing.T) {
	for _, file := range []string{"Dockerfile", "keelwright.service", "../scripts/release"} {
		addresses := regexp.MustCompile(`[\d.]*:7401`).FindAllString(deployed(file), -1)
		if len(addresses) == 0 || slices.ContainsFunc(addresses, func(a string) bool { return a != "127.0.0.1:7401" }) {
			t.Errorf("%s serves metrics at %q", file, addresses)
		}
	}
}

// The program tries calls that an older systemd's list lacks, and does without those that fail.
func TestTheUnitFailsAnUnlistedSystemCallAndDoesNotKillForIt(t *testing.T) {
	unit := deployed("keelwright.service")
	if strings.Contains(unit, "\nSystemCallFilter=") && !strings.Contains(unit, "\nSystemCallErrorNumber=ENOSYS\n") {
		t.Error("the unit has a list of system calls, and any other would kill the acceptor")
	}
}

func TestAlertRulesAndDashboardQueries(t *testing.T) {
	promtool := needs(t, "promtool")
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(deployed("dashboard.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels: ", err)
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel:%d:%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	queries := filepath.Join(t.TempDir(), "dashboard.yml")
	if err := os.WriteFile(queries, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"check", "config", "prometheus.yml"}, {"test", "rules", "alerts_test.yml"}, {"check", "rules", queries}} {
		cmd := exec.Command(promtool, args...)
		cmd.Dir = "../../deploy"
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}
