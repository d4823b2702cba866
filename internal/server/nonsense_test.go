package server_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/transport"
)

// A client says anything that the formats allow to a real service, and a service answers a real client likewise.
// Neither may panic, and another client goes on committing.
func TestNonsenseInStepsHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	defer g.keepBooking()()
	authority := must(config.LoadAuthority(g.Authority()))
	nonsense := func(r *rand.Rand, b []byte) []byte {
		if b = slices.Clone(b); r.IntN(4) == 0 && len(b) > 0 {
			b[r.IntN(len(b))] = byte(r.Uint32())
			b = b[:len(b)-r.IntN(2)*r.IntN(len(b))]
		}
		return b
	}
	var receipts [4]atomic.Pointer[steps.Receipt] // by the name of the work
	var epoch atomic.Pointer[protocol.Epoch]
	client := g.intrudeWith(must(authority.Client("rogue", "yard")), 0, func(_ *intruder, m protocol.Message) {
		if notice, ok := m.(protocol.Notice); ok && notice.Epoch != (protocol.Epoch{}) {
			epoch.Store(&notice.Epoch)
		}
		if response, ok := m.(protocol.Response); ok {
			if reply, err := steps.DecodeReply(response.Body); err == nil && len(reply.Receipts) > 0 {
				receipts[response.Tag%4].Store(&reply.Receipts[0])
			}
		}
	})
	for i := range g.members {
		r := rand.New(rand.NewPCG(1, uint64(i)))
		g.intrudeWith(must(authority.Service("rogue")), i, func(x *intruder, m protocol.Message) {
			switch m := m.(type) {
			case protocol.Request:
				id := protocol.ID{}.Bytes()
				record := steps.Record{Services: []string{"rogue", "rogue", "", "yard"}[:r.IntN(5)], Whole: r.IntN(256)}
				reply := steps.Reply{Found: r.IntN(2) == 0, Conflict: r.IntN(9) == 0, Value: append(id[:], record.Encode()...)}
				for range r.IntN(3) {
					reply.Receipts = append(reply.Receipts, steps.Receipt{Service: []string{"rogue", "rogue", "yard", ""}[r.IntN(4)], Opening: 1, Call: 1})
				}
				if r.IntN(5) == 0 {
					reply.Failure, reply.Fatal = &protocol.Why{Cause: protocol.Cause(r.IntN(11))}, r.IntN(2) == 0
				}
				x.endpoint.Send(transport.Peer(x.peer.Load()), envelopeOf(protocol.Response{Tag: m.Tag, Service: m.Service, To: m.From, Body: nonsense(r, reply.Encode())}))
			case protocol.Prepare:
				vote := protocol.Vote{ID: m.ID, Service: "rogue", Prepared: r.IntN(3) > 0, Vetoed: true, Cause: protocol.Cause(r.IntN(11)), Result: "=x"[:r.IntN(3)]}
				x.endpoint.Send(transport.Peer(x.peer.Load()), envelopeOf(vote))
			}
		})
	}
	g.await("an epoch", func() bool { return epoch.Load() != nil })

	ctx := g.within(4 * time.Second)
	var callers sync.WaitGroup
	defer callers.Wait()
	for range 8 {
		callers.Go(func() {
			for ctx.Err() == nil {
				within, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
				_, ran := g.client.Run(within, func(ctx context.Context) error {
					_, err := keelwright.Step(ctx, "rogue", nil)
					return err
				}, keelwright.Key("rogue", "k"), keelwright.ReadYourWrites())
				_, executed := g.client.Exec(within, []keelwright.Op{{Service: "rogue"}})
				_ = fmt.Sprint(ran, executed)
				cancel()
			}
		})
	}
	r, last := rand.New(rand.NewPCG(1, 9)), protocol.ID{}
	for n := uint64(0); ctx.Err() == nil; n++ {
		if n%8 == 0 {
			time.Sleep(time.Millisecond)
		}
		work, id := r.Uint64N(4), last.Bytes()
		name, key := steps.Name{byte(work), byte(n >> 4), byte(n >> 12)}, fmt.Sprint(r.IntN(1000))
		receipt := cmp.Or(receipts[work].Load(), new(steps.Receipt))
		if r.IntN(4) > 0 {
			request := steps.Request{Kind: steps.Kind(1 + r.IntN(6)), Name: name, Priority: r.Uint64(), After: receipt.Opening * steps.Opening(r.IntN(2)), Data: [][]byte{nil, nil, id[:], []byte(key)}[r.IntN(4)]}
			client.send(envelopeOf(protocol.Request{Tag: r.Uint64N(64)*4 + work, Service: "yard", Body: nonsense(r, request.Encode()), Span: &protocol.Span{State: key}}))
			continue
		}
		in := steps.Instruction{Name: name, Opening: receipt.Opening, Calls: receipt.Call, Whole: r.IntN(2) == 0, Key: key[:r.IntN(2)], Record: []byte(key)}
		m := protocol.Submit{Ops: []protocol.Op{{Service: "yard", Payload: nonsense(r, in.Encode())}}, Replicas: []protocol.Replica{receipt.Replica}}
		binary.BigEndian.PutUint64(m.Nonce[:], n)
		m.ID = m.Roster().ID(*epoch.Load())
		last = m.ID
		client.send(envelopeOf(m, m))
	}
}
