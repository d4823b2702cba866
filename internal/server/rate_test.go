package server_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

const rateClients, rateHosts, rateServices = 6, 8, 400

// BenchmarkTopRate measures what a group can carry. On one machine the lab's clients and services run out of
// CPU first, so here they are the least that speak the protocol: a service votes at once and keeps nothing.
// The acceptors are real, with real files, and every link loses 5% of its packets. Epochs close after 2 s, so
// a run of 10 s or more (-benchtime 2000000x) includes that work.
func BenchmarkTopRate(b *testing.B) {
	for _, inFlight := range []int{600, 1200, 2400} {
		b.Run(fmt.Sprintf("inflight=%d", inFlight), func(b *testing.B) { measureRate(b, inFlight) })
	}
}

func measureRate(b *testing.B, inFlight int) {
	folder := provision.Folder(b.TempDir())
	must(provision.Create(folder, must(localcluster.FreeAddresses(3)), config.ServerSettings{}))
	var ready, running sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	defer running.Wait()
	defer stop()
	for i := range uint16(3) {
		ready.Add(1)
		opts := server.Options{Logger: slog.New(slog.DiscardHandler), Ready: ready.Done}
		running.Go(func() { check(server.Run(lossy(ctx), must(config.Load(folder.Acceptor(i))), opts)) })
	}
	ready.Wait()
	connect := func(role string, names []string, machine func(protocol.Network) protocol.Machine) *node.Runner {
		p, _, err := provision.Issue(ctx, folder.Authority(), provision.Order{Role: role, Names: names})
		check(err)
		n := node.New(transport.Config{TLS: config.NewKeyring(p, time.Now).TLS()})
		n.IsService = role == "service"
		n.Attach(machine(n))
		ready.Add(len(p.Acceptors))
		return must(n.Run(lossy(ctx), "", p.Acceptors, n.Step))
	}
	services := make([]string, rateServices)
	for i := range services {
		services[i] = fmt.Sprint("s", i)
	}
	for names := range slices.Chunk(services, rateServices/rateHosts) {
		defer connect("service", names, func(net protocol.Network) protocol.Machine {
			return &yesVoter{bareMachine{net: net, ready: &ready}}
		}).Close()
	}
	var finished sync.WaitGroup
	bookers, runners := make([]*booker, rateClients), make([]*node.Runner, rateClients)
	for i := range bookers {
		runners[i] = connect("client", []string{fmt.Sprint("c", i)}, func(net protocol.Network) protocol.Machine {
			bookers[i] = &booker{bareMachine: bareMachine{net: net, ready: &ready}, services: services, done: &finished, began: map[protocol.ID]protocol.Time{}}
			return bookers[i]
		})
		defer runners[i].Close()
	}
	ready.Wait()

	b.ResetTimer()
	for i, bk := range bookers {
		finished.Add(1)
		runners[i].Do(func(time.Duration) { bk.left, bk.window = b.N/rateClients+1, inFlight/rateClients })
	}
	finished.Wait()
	b.StopTimer()
	var waits []time.Duration
	failed := 0
	for _, bk := range bookers {
		waits, failed = append(waits, bk.waits...), failed+bk.failed
	}
	slices.Sort(waits)
	b.ReportMetric(float64(len(waits))/b.Elapsed().Seconds(), "commits/s")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(failed), "failed")
	status := must(admin.NewClient(must(config.Load(folder.Admin())))).Status(ctx)[0].View
	b.ReportMetric(100*status.Busy.Link.Seconds()/b.Elapsed().Seconds(), "link-busy-%")
	b.ReportMetric(100*status.Busy.Machine.Seconds()/b.Elapsed().Seconds(), "protocol-busy-%")
}

func lossy(ctx context.Context) context.Context {
	network := netfault.New(netip.MustParseAddr("127.0.0.1"), rand.Uint64())
	network.Set(netfault.Conditions{Loss: 0.05}, nil)
	return transport.WithEnv(ctx, transport.Env{Intercept: network.Env().Intercept})
}

// A bareMachine only follows the acceptors' notices.
type bareMachine struct {
	net       protocol.Network
	ready     *sync.WaitGroup // for the first epoch from each acceptor
	acceptors []protocol.Peer
	notices   []protocol.Notice
}

func (*bareMachine) Connected(protocol.Time, protocol.Peer, protocol.Identity) {}
func (*bareMachine) Disconnected(protocol.Time, protocol.Peer)                 {}
func (*bareMachine) Suspected(protocol.Time, protocol.Peer, bool)              {}
func (*bareMachine) Tick(protocol.Time) protocol.Time                          { return protocol.Never }

func (m *bareMachine) Receive(_ protocol.Time, from protocol.Peer, message protocol.Message) {
	notice, ok := message.(protocol.Notice)
	switch i := slices.Index(m.acceptors, from); {
	case !ok || notice.Epoch == protocol.Epoch{}:
	case i < 0:
		m.acceptors, m.notices = append(m.acceptors, from), append(m.notices, notice)
		m.ready.Done()
	case notice.Version > m.notices[i].Version:
		m.notices[i] = notice
	}
}

type yesVoter struct{ bareMachine }

func (v *yesVoter) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	if p, ok := m.(protocol.Prepare); ok {
		v.net.Send(from, protocol.Vote{ID: p.ID, Service: p.Op.Service, Prepared: true})
	} else {
		v.bareMachine.Receive(now, from, m)
	}
}

// A booker keeps a number of transactions in flight, each with 2 to 8 services.
type booker struct {
	bareMachine
	services     []string
	left, window int
	began        map[protocol.ID]protocol.Time
	sweepAt      protocol.Time
	waits        []time.Duration // of the commits
	failed       int
	done         *sync.WaitGroup
	payload      [64]byte
}

func (bk *booker) Tick(now protocol.Time) protocol.Time {
	if now >= bk.sweepAt { // it never asks again, so it would wait for ever for an outcome that a session took with it
		for id, began := range bk.began {
			if now-began > flow.LockTime {
				bk.end(now, id, false)
			}
		}
		bk.sweepAt = now + time.Second
	}
	var ops [8]protocol.Op
	for ; bk.left > 0 && len(bk.began) < bk.window; bk.left-- {
		m, first, stride := protocol.Submit{Ops: ops[:2+rand.IntN(7)]}, rand.IntN(rateServices), 1+rand.IntN(rateServices/len(ops))
		for i := range m.Ops {
			m.Ops[i] = protocol.Op{Service: bk.services[(first+i*stride)%rateServices], Payload: bk.payload[:]}
		}
		binary.BigEndian.PutUint64(m.Nonce[:], rand.Uint64())
		at := bk.left % len(bk.acceptors)
		m.ID = protocol.Mint(bk.notices[at].Epoch, m.Nonce, m.Ops)
		bk.began[m.ID] = now
		bk.net.Send(bk.acceptors[at], m)
	}
	return bk.sweepAt
}

func (bk *booker) Receive(now protocol.Time, from protocol.Peer, message protocol.Message) {
	switch m := message.(type) {
	case protocol.Decision:
		bk.end(now, m.ID, m.Outcome == protocol.Committed)
	case protocol.Refusal:
		bk.end(now, m.ID, false)
	default:
		bk.bareMachine.Receive(now, from, m)
	}
}

func (bk *booker) end(now protocol.Time, id protocol.ID, committed bool) {
	began, ok := bk.began[id]
	switch {
	case !ok:
		return
	case committed:
		bk.waits = append(bk.waits, now-began)
	default:
		bk.failed++
	}
	if delete(bk.began, id); bk.left == 0 && len(bk.began) == 0 {
		bk.done.Done()
	}
}
