//go:build unix

package brokers_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/natspub"
)

// A module can link only one release of the server, so a natsCluster runs three processes.
type natsCluster struct {
	*testing.T
	dir     string
	servers map[string]*natsServer
}

type natsServer struct {
	*subprocess.Process
	Nats, Cluster []string // its addresses
}

func (c natsCluster) start(name string, routes ...string) *natsServer {
	config := filepath.Join(c.dir, name+".conf")
	check(os.WriteFile(config, fmt.Appendf(nil, "server_name: %s\nlisten: \"127.0.0.1:-1\"\nports_file_dir: %q\njetstream { store_dir: %q }\n"+
		"cluster { name: port, listen: \"127.0.0.1:-1\", routes: [%s] }", name, c.dir, filepath.Join(c.dir, name), strings.Join(routes, ",")), 0o600))
	s := &natsServer{Process: must(subprocess.Start(exec.Command(filepath.Join(c.dir, "nats-server"), "-c", config), subprocess.Options{}))}
	c.Cleanup(s.Kill)
	c.await(name+" listens", func(context.Context) error {
		ports, err := os.ReadFile(filepath.Join(c.dir, fmt.Sprintf("nats-server_%d.ports", s.PID())))
		if err != nil {
			return err
		}
		return json.Unmarshal(ports, s)
	})
	c.servers[name] = s
	return s
}

func (c natsCluster) dial(name string) jetstream.JetStream {
	conn := must(nats.Connect(c.servers[name].Nats[0], nats.Timeout(time.Minute)))
	c.Cleanup(conn.Close)
	return must(jetstream.New(conn))
}

func (c natsCluster) try(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	return call(ctx)
}

func (c natsCluster) await(what string, call func(context.Context) error) {
	c.Helper()
	var err error
	if !within(2*time.Minute, func() bool { err = c.try(call); return err == nil }) {
		c.Fatalf("waiting until %s: %v", what, err)
	}
}

// put makes or changes a stream, and returns its leader.
func (c natsCluster) put(js jetstream.JetStream, config jetstream.StreamConfig) (leader string) {
	c.await("the stream has a leader", func(ctx context.Context) error {
		stream, err := js.CreateOrUpdateStream(ctx, config)
		if err != nil {
			return err
		} else if leader = stream.CachedInfo().Cluster.Leader; leader == "" {
			return jetstream.ErrNoStreamResponse
		}
		_, err = stream.CreateOrUpdateConsumer(ctx, jetstream.ConsumerConfig{Durable: "reader"})
		return err
	})
	return leader
}

// publishThrough sends one event before a fault, and one during it and after it, until the publisher says that it is stored, as the relay does.
func (c natsCluster) publishThrough(js jetstream.JetStream, subject string, fault, repair func()) {
	publish := natspub.New(js, natspub.Replicated)
	send := func(id string) func(context.Context) error {
		return func(ctx context.Context) error {
			return publish(ctx, outbox.Event{ID: id, Topic: subject, Payload: []byte(id)})
		}
	}
	c.await("the control is published", send("control"))
	fault()
	published := false
	for range 2 {
		published = published || c.try(send("second")) == nil
	}
	if repair(); !published {
		c.await("the event is published", send("second"))
	}
	c.await(subject+" has the event", func(ctx context.Context) error {
		stream, err := js.Stream(ctx, subject)
		if err != nil {
			return err
		}
		last, err := stream.GetLastMsgForSubject(ctx, subject)
		if err == nil && string(last.Data) != "second" {
			return fmt.Errorf("its last is the %s", last.Data)
		}
		return err
	})
}

func TestNoReleaseOfNATSThatTheGuideNamesLosesAnEvent(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"v2.10.29", "v2.14.6"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := natsCluster{t, t.TempDir(), map[string]*natsServer{}}
			install := exec.Command("go", "install", "github.com/nats-io/nats-server/v2@"+release)
			install.Env = append(install.Environ(), "GOBIN="+c.dir)
			if said, err := install.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
			nobody := must(net.Listen("tcp", "127.0.0.1:0")) // even the first server must have a route
			defer nobody.Close()
			startAllBut := func(running string) {
				routes := []string{"nats://" + nobody.Addr().String()}
				if running != "" {
					routes = c.servers[running].Cluster
				}
				for _, name := range []string{"north", "south", "west"} {
					if name != running {
						routes = append(routes, c.start(name, routes...).Cluster...)
					}
				}
			}
			startAllBut("")

			js := c.dial("north")
			for _, retention := range []jetstream.RetentionPolicy{jetstream.LimitsPolicy, jetstream.InterestPolicy, jetstream.WorkQueuePolicy} {
				config := jetstream.StreamConfig{Name: "full" + retention.String(), Replicas: 3, Retention: retention, Discard: jetstream.DiscardNew, MaxMsgs: 1, Duplicates: time.Second}
				c.put(js, config)
				config.MaxMsgs = 10
				c.publishThrough(js, config.Name, func() {}, func() { c.put(js, config) })
			}

			// The leader's client can still reach it. The others come back without what it has taken meanwhile, and choose another.
			config := jetstream.StreamConfig{Name: "cut", Replicas: 3, Duplicates: 3 * time.Second}
			leader, follower := c.put(js, config), ""
			c.publishThrough(c.dial(leader), config.Name, func() {
				for name, s := range c.servers {
					if name != leader {
						follower = name
						s.Kill()
					}
				}
			}, func() {
				c.servers[leader].Signal(syscall.SIGSTOP)
				startAllBut(leader)
				c.put(c.dial(follower), config)
				c.servers[leader].Signal(syscall.SIGCONT)
			})
		})
	}
}
