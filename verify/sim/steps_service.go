package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// hosting is a participant's side of steps. Around the real table it does what the SDK does.
type hosting struct {
	host  *steps.Host
	table *steps.Table[*work]
}

// effects are what some work does if it commits.
type effects struct {
	runs []run
	key  string
	kept []byte // under the key
}

// A work is a local transaction in the model store. It holds at most one lock beside its key.
type work struct {
	effects
	replica *participant
	service string
	lock    int
	ended   bool
	age     time.Duration
}

func (r run) bytes() []byte { return binary.BigEndian.AppendUint64(nil, uint64(r)) }
func parseRun(b []byte) run { return run(binary.BigEndian.Uint64(b)) }

func (p *participant) startHosting(net protocol.Network) machine {
	replica := protocol.Replica(p.w.rand.Uint64() | 1)
	p.table = steps.NewTable(replica, func() *work { return &work{replica: p, lock: sharedKey} })
	p.host = steps.NewHost(p.machine, net, replica, p.handle)
	return p.host
}

func (p *participant) expireLeases() {
	expired, _ := p.table.Expire(p.clock())
	for _, k := range expired {
		p.w.count(leasesExpired)
		p.store.discard(k)
	}
}

// stopHosting lets a prepare that is on its way land after the process has died, as a database would.
func (p *participant) stopHosting() {
	for _, k := range p.store.open {
		if k.replica == p {
			p.w.after(2*ms, func() { p.store.discard(k) })
		}
	}
}

// handle is a [steps.Handler].
func (p *participant) handle(now protocol.Time, key steps.Key, r steps.Request, _ *protocol.Span, route steps.Route) {
	w, s := p.w, p.store
	switch r.Kind {
	case steps.Release:
		if k, found := p.table.Release(now, key); found {
			w.count(workReleased)
			s.discard(k)
		}
		p.host.Respond(route, steps.Reply{}.Encode())
	case steps.Check:
		var reply steps.Reply
		var busy bool
		p.job(0, func() { reply.Value, reply.Found, busy = s.lookUpKey(string(r.Data), nil) }, func() {
			if !busy {
				p.host.Respond(route, reply.Encode())
			}
		})
	case steps.Await, steps.Fetch:
		p.await(protocol.Part{ID: protocol.IDFromBytes([protocol.IDBytes]byte(r.Data)), Service: key.Service}, route)
	default:
		switch call, reply, err := p.table.Enter(now, key, route.Tag, r.After, route); {
		case err == nil:
			p.step(call, key.Service, r)
		case err != steps.ErrRepeated:
			w.count(stepsTooLate)
			p.host.Respond(route, steps.Failed(steps.WhyNot(key.Service, err)))
		case reply != nil:
			w.count(stepsRepeated)
			p.host.Respond(route, reply)
		}
	}
}

func (p *participant) step(call *steps.Call[*work], service string, r steps.Request) {
	w, s, k, life := p.w, p.store, call.Work, p.life
	var delay time.Duration
	if w.chance(w.slowPrepares) {
		delay = w.between(5*ms, 8*time.Second)
	}
	var reply steps.Reply
	p.job(delay, func() {
		if k.ended || p.life != life {
			reply.Failure = steps.WhyEnded(service)
			return
		}
		s.begin(k, service)
		if r.Kind == steps.Reserve {
			reply = s.reserve(k, string(r.Data))
		} else {
			reply = s.run(k, r.Data)
		}
	}, func() {
		if p.table.Exit(call, &reply) {
			s.discard(k)
		}
		encoded := reply.Encode()
		p.host.Respond(p.table.Remember(call, encoded), encoded)
	})
}

// await answers only if the part is not held. Otherwise the client asks again.
func (p *participant) await(part protocol.Part, route steps.Route) {
	s := p.store
	var held bool
	var through int
	p.job(0, func() { held, through = s.holds(part), s.synced+len(s.unsynced) }, func() {
		if held {
			return
		}
		p.awaitDisk(func() {
			var reply steps.Reply
			p.job(0, func() {
				if s.syncThrough(through); s.applied[part] > 0 && s.effects[part] != nil && len(s.effects[part].runs) > 0 {
					runs := s.effects[part].runs
					reply.Found, reply.Value = true, runs[len(runs)-1].bytes()
				}
			}, func() { p.host.Respond(route, reply.Encode()) })
		})
	})
}

// prepareWork carries out an instruction.
func (p *participant) prepareWork(part protocol.Part, payload []byte, roster protocol.Roster, client string, delay time.Duration) {
	w, s := p.w, p.store
	in, err := steps.DecodeInstruction(payload)
	must(err)
	p.machine.SetWorkAge(part, p.table.Age(p.clock(), client, part.Service, payload))
	k, found, exact := &work{replica: p, lock: sharedKey}, true, true
	if in.Opening != 0 {
		k, found, exact = p.table.Bind(p.clock(), steps.Key{Name: in.Name, Client: client, Service: part.Service}, in.Opening, in.Calls)
	}
	if found {
		k.age = -time.Hour // from here on it is the transaction's
	}
	if found && !exact {
		w.count(workNotExact)
	}
	var no *protocol.Why
	var result string
	p.job(delay, func() {
		if no = steps.WhyEnded(part.Service); exact && !k.ended {
			result, no = s.prepareWork(k, part, roster, in)
		}
		if found {
			s.discard(k)
		}
		if no == nil {
			return
		}
		switch s.recover(part, protocol.Register{}).State {
		case protocol.PartForgotten:
			no = &protocol.Why{Cause: protocol.Stale}
		case protocol.PartHeld, protocol.PartCommitted:
			w.count(workPreparedEarlier)
			no = nil
		}
	}, func() {
		if result != "" {
			p.machine.SetResult(part, result)
		}
		p.machine.Prepared(p.clock(), part, no)
	})
}

func (s *store) begin(k *work, service string) {
	if k.service == "" {
		k.service, s.open = service, append(s.open, k)
	}
}

func (s *store) discard(k *work) {
	k.ended, s.open = true, slices.DeleteFunc(slices.Clone(s.open), func(x *work) bool { return x == k })
}

func (s *store) locked(service string, key int, except *work) bool {
	return key != sharedKey && (slices.ContainsFunc(s.held, func(h hold) bool { return h.Service == service && h.key == key }) ||
		slices.ContainsFunc(s.open, func(k *work) bool { return k != except && k.service == service && k.lock == key }))
}

// run is the handler.
func (s *store) run(k *work, payload []byte) steps.Reply {
	if k.lock == sharedKey && len(payload) > 0 {
		if s.locked(k.service, int(payload[0]), k) {
			return steps.Reply{Failure: &protocol.Why{Cause: protocol.Conflict}}
		}
		k.lock = int(payload[0])
	}
	r := run(s.w.rand.Uint64())
	if k.runs = append(k.runs, r); s.w.chance(s.w.declines / 2) { // too late to leave the work as it was
		return steps.Reply{Failure: &protocol.Why{Cause: protocol.Declined}}
	}
	return steps.Reply{Value: r.bytes()}
}

func (s *store) reserve(k *work, key string) steps.Reply {
	kept, taken, busy := s.lookUpKey(key, k)
	if busy {
		return steps.Reply{Failure: &protocol.Why{Cause: protocol.Conflict}}
	} else if !taken {
		k.key = key
	}
	return steps.Reply{Found: taken, Value: kept}
}

func (s *store) lookUpKey(key string, except *work) (kept []byte, taken, busy bool) {
	for _, part := range s.claimants[key] {
		if s.applied[part] > 0 {
			return s.effects[part].kept, true, false
		}
		busy = busy || s.holds(part)
	}
	return nil, false, busy || slices.ContainsFunc(s.open, func(k *work) bool { return k != except && k.key == key })
}

// prepareWork fails unless this very work becomes the part.
func (s *store) prepareWork(k *work, part protocol.Part, roster protocol.Roster, in steps.Instruction) (result string, no *protocol.Why) {
	if s.holds(part) || s.fence[part] {
		return "", &protocol.Why{Cause: protocol.Failed}
	}
	if s.begin(k, part.Service); in.Whole {
		reply := s.run(k, in.Payload)
		if reply.Failure != nil {
			return "", reply.Failure
		}
		result = string(reply.Value)
	}
	s.discard(k) // its lock passes to the part
	if no := s.prepare(part, k.lock, roster); no != nil {
		return "", no
	}
	if s.effects[part] = &k.effects; in.Key != "" {
		id := part.ID.Bytes()
		k.key, k.kept, s.claimants[in.Key] = in.Key, append(id[:], in.Record...), append(s.claimants[in.Key], part)
	}
	return result, nil
}
