package languages

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// notice is how long a replica that is draining gives its load balancer.
const notice = 2 * time.Second

// A replica is one process of a service, with an agent of its own unless it is in Go.
type replica struct {
	address    string
	app, agent *subprocess.Process
	ready      atomic.Bool // as its balancer last saw
}

// A balancer gives each request to the next replica whose probe has passed. It repeats nothing.
type balancer struct {
	mu       sync.Mutex
	replicas []*replica
	turn     int
}

func (b *balancer) next(r *httputil.ProxyRequest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range b.replicas {
		if b.turn++; b.replicas[b.turn%len(b.replicas)].ready.Load() {
			r.SetURL(&url.URL{Scheme: "http", Host: b.replicas[b.turn%len(b.replicas)].address})
			return
		}
	}
}

// add probes a replica until it ends.
func (b *balancer) add(r *replica) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.replicas = append(b.replicas, r)
	go func() {
		for ; r.app.Running(); time.Sleep(50 * time.Millisecond) {
			_, _, err := send(context.Background(), freshConnections, http.MethodGet, "http://"+r.address+"/readyz", "")
			r.ready.Store(err == nil)
		}
	}()
}

func (w *world) startAgent(language, name string) (_ *subprocess.Process, socket string) {
	c := w.cluster
	socket = c.Join(name + ".sock")
	agent, err := c.Spawn("agent-"+name, "agent", "--socket", socket, "--client", c.Client(), "--service", c.Service(language), "--postgres", w.dsns[language])
	w.check(err)
	return agent, socket
}

func (w *world) startReplica(language string, number int) *replica {
	addresses, err := localcluster.FreeAddresses(1)
	w.check(err)
	c, r, name := w.cluster, &replica{address: addresses[0]}, fmt.Sprint(language, "-", number)
	if language == "go" {
		r.app, err = c.SpawnProgram(name, os.Args[0], goServiceArgument, c.Client(), c.Service(language), w.dsns[language], r.address)
	} else {
		var socket string
		r.agent, socket = w.startAgent(language, name)
		r.app, err = c.SpawnProgram(name, "env", "KEELWRIGHT_TEST_DATABASE="+w.dsns[language], "INTERFACE=asgi",
			fmt.Sprint("KEELWRIGHT_TEST_NOTICE_MS=", notice.Milliseconds()),
			filepath.Join(sdk, language, "conformance-app"), socket, r.address[strings.LastIndex(r.address, ":")+1:])
	}
	w.check(err)
	w.Cleanup(r.app.Kill)
	return r
}

// terminate stops processes as a platform would, and waits for them. It passes over nil.
func (w *world) terminate(processes ...*subprocess.Process) {
	processes = slices.DeleteFunc(processes, func(p *subprocess.Process) bool { return p == nil })
	for _, p := range processes {
		p.Signal(syscall.SIGTERM)
	}
	w.eventually("the old replicas have ended", func() bool { return !slices.ContainsFunc(processes, (*subprocess.Process).Running) })
	for _, p := range processes {
		p.Kill() // which tells the cluster that it was meant to end
	}
}

// deployedOrder books at two services: by calls that come back to the first, by steps, or by payloads.
func (w *world) deployedOrder(n int, name, first, second string) order {
	add := encode([]action{{Do: "add", Text: name}})
	call := func(service, script string) action {
		return action{Do: "call", Service: service, URL: w.url(service, "/script"), Script: script}
	}
	again := encode([]action{{Do: "add", Text: "again " + name}})
	switch n % 3 {
	case 0:
		return order{Op: "run", Script: encode([]action{call(first, add), call(second, add), call(first, again)}), Key: &key{second, name}}
	case 1:
		step := func(service, script string) action { return action{Do: "step", Service: service, Script: script} }
		return order{Op: "run", Script: encode([]action{step(first, add), call(second, add), step(first, again)})}
	}
	return order{Op: "commit", Ops: []op{{first, add}, {second, add}}}
}

// docs/guides/deploying.md: "no transaction fails". Each replica is a client too, and nobody repeats an order.
// An acceptor is killed before the second half of the replicas is replaced.
func TestEveryReplicaIsReplacedUnderLoadWithNoFailedBooking(t *testing.T) {
	w := newEmptyWorld(t, 0)
	balancers, replicas := map[string]*balancer{}, [][]*replica{}
	for _, language := range languages {
		balancers[language] = new(balancer)
		front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: balancers[language].next, Transport: freshConnections})
		t.Cleanup(front.Close)
		w.addresses[language] = front.Listener.Addr().String()
	}
	startOneOfEach := func() {
		var started []*replica
		for _, language := range languages {
			r := w.startReplica(language, len(replicas))
			balancers[language].add(r)
			w.eventually("a new replica of "+language+" is ready", r.ready.Load)
			started = append(started, r)
		}
		replicas = append(replicas, started)
	}
	startOneOfEach()
	startOneOfEach()

	var stopping atomic.Bool
	var booked atomic.Int64
	var customers sync.WaitGroup
	stop := func() {
		stopping.Store(true)
		customers.Wait()
	}
	defer stop()
	for i, client := range languages {
		customers.Go(func() {
			for n := 0; !stopping.Load(); n++ {
				first := n / 3 % len(languages)
				name := fmt.Sprintf("booking-%d-%d", i, n)
				o := w.deployedOrder(n, name, languages[first], languages[(first+1+i%3)%len(languages)])
				if a := w.ask(client, o); a.Error != (failure{}) {
					t.Errorf("%s through %s failed: %+v\norder: %s", name, client, a.Error, encode(o))
				}
				booked.Add(1)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	progress := func() {
		before := booked.Load()
		w.eventually("more bookings are made", func() bool { return booked.Load() >= before+48 })
	}
	for round, old := range replicas[:2] {
		if progress(); round == 1 {
			w.kill(w.roles[0])
		}
		startOneOfEach()
		w.terminate(old[0].app, old[1].app, old[2].app, old[3].app)
		progress() // beside agents that have no application
		w.terminate(old[0].agent, old[1].agent, old[2].agent, old[3].agent)
	}
	progress()
	stop()

	w.settle()
	rows, err := w.rows("booking-%")
	w.check(err)
	for name, c := range rows {
		if slices.Sort(c[:]); c != (counts{0, 0, 1, 1}) {
			t.Errorf("%s has the rows %v", name, rows[name])
		}
	}
	if t.Logf("%d bookings", booked.Load()); len(rows) != int(booked.Load()) {
		t.Errorf("%d bookings were made, and %d have rows", booked.Load(), len(rows))
	}
}

// adopt-4.
func TestStatusDoesNotPassAnAgentWithNoApplication(t *testing.T) {
	w := newEmptyWorld(t, 0)
	status := func() (string, error) {
		out, err := exec.Command(w.binary, "status", "--profile", w.cluster.Admin(), "python").CombinedOutput()
		return string(out), err
	}
	saysSo := func() bool {
		out, err := status()
		return err != nil && strings.Contains(out, "no application has connected")
	}
	agent, _ := w.startAgent("python", "alone")
	w.check(w.cluster.Await(t.Context(), "python"))
	if !saysSo() {
		t.Error("status passed an agent that has had no application, or gave another reason")
	}
	w.terminate(agent)

	r := w.startReplica("python", 0)
	w.eventually("status passes an agent with its application", func() bool {
		_, err := status()
		return err == nil
	})
	r.app.Kill()
	w.eventually("status says that the application has gone", saysSo)
}
