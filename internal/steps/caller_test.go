package steps

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
)

// services is a network behind which each service answers one new request in a millisecond, in order.
type services struct {
	protocol.Network
	queues map[string][]uint64
	seen   map[uint64]bool
}

func (s *services) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }

func (s *services) Send(_ protocol.Peer, m protocol.Message) {
	if r := m.(protocol.Request); !s.seen[r.Tag] {
		s.seen[r.Tag], s.queues[r.Service] = true, append(s.queues[r.Service], r.Tag)
	}
}

func TestAnOverloadedServiceGetsNoMoreStepsThanItCanAnswerInTime(t *testing.T) {
	net := &services{queues: map[string][]uint64{}, seen: map[uint64]bool{}}
	c := NewCaller(client.New(3, net, func([]protocol.Epoch) {}), net)
	c.SetEpochs([]protocol.Epoch{{}})
	answered, failed := map[string]int{}, map[protocol.Why]int{}
	var tag uint64
	var longest time.Duration
	for now := time.Millisecond; now <= 20*time.Second; now += time.Millisecond {
		for _, service := range []string{"hot", "hot", "cold"} {
			o := &Outgoing{Service: service, MaxWait: Lease, Request: Request{Kind: Step}}
			o.Done = func(r Reply) {
				if r.Failure != nil {
					failed[*r.Failure]++
				} else {
					answered[service]++
				}
			}
			tag++
			o.Encode(tag)
			c.Call(now, o)
		}
		for service, queue := range net.queues {
			if len(queue) > 0 {
				net.queues[service], longest = queue[1:], max(longest, time.Duration(len(queue))*time.Millisecond)
				c.Receive(now, 0, protocol.Response{Tag: queue[0], Service: service, Body: Reply{}.Encode()})
			}
		}
		c.Tick(now)
	}
	if answered["hot"] < 19000 || answered["cold"] != 20000 || longest > Lease/4 {
		t.Errorf("of the 20,000 that each service can do, %v were answered, and a queue took %v", answered, longest)
	}
	if len(failed) != 1 || failed[protocol.Why{Cause: protocol.Busy, Service: "hot"}] == 0 {
		t.Errorf("the failures were %v", failed)
	}
}

// relays is a network whose acceptors can reach no service.
type relays struct {
	services
	bounces []bounce
}

type bounce struct {
	from protocol.Peer
	protocol.Response
}

func (r *relays) Send(to protocol.Peer, m protocol.Message) {
	if request, is := m.(protocol.Request); is {
		r.bounces = append(r.bounces, bounce{to, protocol.Response{Tag: request.Tag, Service: request.Service, Why: &protocol.Why{Cause: protocol.Unreachable}}})
	}
}

// caller has a session with each of three acceptors.
func (r *relays) caller() *Caller {
	c := NewCaller(client.New(3, r, func([]protocol.Epoch) {}), r)
	for m := range protocol.Member(3) {
		c.Connected(0, protocol.Peer(m+1), protocol.Identity{Role: protocol.RoleAcceptor, Member: m})
	}
	return c
}

func TestOnlyTheFirstStepWaitsForAServiceThatIsDown(t *testing.T) {
	net := new(relays)
	c := net.caller()
	c.SetEpochs([]protocol.Epoch{{}, {Series: 1 << 48}, {Series: 2 << 48}})
	now := time.Millisecond
	step := func() (took time.Duration) {
		began, done := now, false
		o := &Outgoing{Service: "yard", MaxWait: Lease, Request: Request{Kind: Step}, Done: func(r Reply) { done = r.Failure.Cause == protocol.Unreachable }}
		o.Encode(uint64(now))
		for c.Call(now, o); !done && now < began+2*Lease; c.Tick(now) {
			now += time.Millisecond
			bounces := net.bounces
			net.bounces = nil
			for _, m := range bounces {
				c.Receive(now, m.from, m.Response)
			}
		}
		return now - began
	}
	if first, second := step(), step(); first < serviceWait || first > serviceWait+mostWait+time.Millisecond || second != 3*time.Millisecond {
		t.Errorf("the first step took %v, and the second %v to ask three acceptors", first, second)
	}
}

// Every third answer is from an acceptor with a new disk, which has never met the service.
func TestAServiceIsNotInvalidIfAnyAcceptorKnowsOfIt(t *testing.T) {
	for newDisk := range 3 {
		net := new(relays)
		c := net.caller()
		c.SetEpochs([]protocol.Epoch{{}, {Series: 1 << 48}, {Series: 2 << 48}})
		var failure *protocol.Why
		o := &Outgoing{Service: "yard", MaxWait: Lease, Request: Request{Kind: Step}, Done: func(r Reply) { failure = r.Failure }}
		o.Encode(1)
		now, answers := time.Millisecond, 0
		for c.Call(now, o); failure == nil; c.Tick(now) {
			now += time.Millisecond
			bounces := net.bounces
			net.bounces = nil
			for _, m := range bounces {
				if answers++; answers%3 == newDisk {
					m.Why.Cause = protocol.Invalid
				}
				c.Receive(now, m.from, m.Response)
			}
		}
		if failure.Cause != protocol.Unreachable {
			t.Errorf("the step failed as %v", failure.Cause)
		}
	}
}

func TestAServiceIsInvalidOnlyOnAMajoritysWord(t *testing.T) {
	for serving, want := range map[int]protocol.Cause{1: protocol.Unreachable, 2: protocol.Invalid} {
		net := new(relays)
		c := net.caller()
		c.SetEpochs([]protocol.Epoch{{}, {Series: 1 << 48}}[:serving])
		var failure *protocol.Why
		o := &Outgoing{Service: "yard", MaxWait: Lease, Request: Request{Kind: Step}, Done: func(r Reply) { failure = r.Failure }}
		o.Encode(1)
		now := time.Millisecond
		for c.Call(now, o); failure == nil; c.Tick(now) {
			now += time.Millisecond
			bounces := net.bounces
			net.bounces = nil
			for _, m := range bounces {
				m.Why.Cause = protocol.Invalid
				c.Receive(now, m.from, m.Response)
			}
		}
		if failure.Cause != want {
			t.Errorf("with %d of 3 serving, the step failed as %v", serving, failure.Cause)
		}
	}
}

// A new disk serves alone and answers again and again. The others, which know the service, return just before the last of those answers.
func TestOneAcceptorsRepeatedAnswersMakeNoMajority(t *testing.T) {
	ask := func(t *testing.T, lastAnswer protocol.Cause) {
		net := new(relays)
		c := net.caller()
		c.SetEpochs([]protocol.Epoch{{}})
		var failure *protocol.Why
		o := &Outgoing{Service: "yard", MaxWait: Lease, Request: Request{Kind: Step}, Done: func(r Reply) { failure = r.Failure }}
		o.Encode(1)
		now, cause := time.Millisecond, lastAnswer
		for c.Call(now, o); failure == nil; c.Tick(now) {
			now += time.Millisecond
			bounces := net.bounces
			net.bounces = nil
			for _, m := range bounces {
				if m.Why.Cause = protocol.Invalid; now > serviceWait {
					c.SetEpochs([]protocol.Epoch{{}, {Series: 1 << 48}, {Series: 2 << 48}})
					m.Why.Cause, cause = cause, protocol.Unreachable
				}
				c.Receive(now, m.from, m.Response)
			}
		}
		if failure.Cause != protocol.Unreachable {
			t.Errorf("the step failed as %v", failure.Cause)
		}
	}
	t.Run("control", func(t *testing.T) { ask(t, protocol.Unreachable) })
	t.Run("the last answer is the new disk's too", func(t *testing.T) { ask(t, protocol.Invalid) })
}
