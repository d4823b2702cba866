package baselines

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// A boot is a coordinator's state, from one start until it stops or can no longer save.
type boot struct {
	settings  *config.ServerSettings
	decisions Decisions
	loop      loop
	began     time.Time
	unsaved   *queue[decided]
	pastAsks  chan ask

	// Touched only in the loop's turns.
	peers    map[peer]pki.Identity
	services map[string]peer
	inFlight map[keelwright.ID]*transaction
	outcomes map[keelwright.ID]keelwright.Outcome
	opensBy  time.Time // to clients
	greeted  time.Time
}

type transaction struct {
	client   peer
	parts    []voter
	awaited  int // votes; at 0 the commit is being saved, and nothing can abort it
	deadline time.Time
}

type voter struct {
	service string
	peer    peer
	voted   bool
}

// An ask is an inquiry, and who made it.
type ask struct {
	keelwright.Part
	from peer
}

func (a ask) answer(outcome keelwright.Outcome) {
	a.from.send(message{kind: decision, id: a.Tx, service: a.Service, outcome: outcome})
}

func (b *boot) connected(p peer, who pki.Identity) {
	b.peers[p] = who
	if who.Role == pki.RoleService {
		for _, service := range who.Services {
			b.services[service] = p
		}
	}
	b.greet(time.Now())
}

func (b *boot) disconnected(p peer) {
	for _, service := range b.peers[p].Services {
		if b.services[service] == p {
			delete(b.services, service)
		}
	}
	delete(b.peers, p)
	for id, t := range b.inFlight {
		if slices.ContainsFunc(t.parts, func(v voter) bool { return v.peer == p && !v.voted }) {
			b.abort(id, keelwright.CauseUnreachable)
		}
	}
}

func (b *boot) tick(now time.Time) {
	if now.Sub(b.greeted) >= helloInterval {
		b.greet(now)
	}
	for id, t := range b.inFlight {
		if t.awaited > 0 && now.After(t.deadline) {
			b.abort(id, keelwright.CauseTimeout)
		}
	}
}

func (b *boot) greet(now time.Time) {
	b.greeted = now
	if len(b.services) >= len(b.settings.Services) {
		b.opensBy = now
	}
	m := message{kind: hello}
	binary.BigEndian.PutUint64(m.id[:], b.decisions.series())
	binary.BigEndian.PutUint32(m.id[8:], uint32(now.Sub(b.began)/epochLength))
	for p, who := range b.peers {
		if !now.Before(b.opensBy) || who.Role == pki.RoleService {
			p.send(m)
		}
	}
}

func (b *boot) receive(from peer, m message) {
	t := b.inFlight[m.id]
	switch {
	case m.kind == submit:
		b.begin(from, m)
	case m.kind == vote && t != nil:
		b.count(t, m)
	case m.kind == inquiry, m.kind == vote && m.outcome != keelwright.Aborted: // the abort overtook its prepare
		b.inquire(ask{keelwright.Part{Tx: m.id, Service: m.service}, from})
	}
}

func (b *boot) begin(client peer, m message) {
	refuse := func(cause keelwright.Cause) { client.send(message{kind: refusal, id: m.id, cause: cause}) }
	switch {
	case m.id.Epoch().Series != b.decisions.series(), b.outcomes[m.id] != keelwright.Unknown: // an inquiry overtook it
		refuse(keelwright.CauseStale)
		return
	case len(b.inFlight) >= maxInFlight:
		refuse(keelwright.CauseBusy)
		return
	}
	t := &transaction{client, make([]voter, len(m.ops)), len(m.ops), time.Now().Add(b.settings.VoteDeadline)}
	for i, op := range m.ops {
		if t.parts[i] = (voter{service: op.Service, peer: b.services[op.Service]}); t.parts[i].peer == nil {
			refuse(keelwright.CauseUnreachable)
			return
		}
	}
	b.inFlight[m.id] = t
	for i, v := range t.parts {
		v.peer.send(message{kind: prepare, id: m.id, retries: m.retries, ops: m.ops[i : i+1]})
	}
}

func (b *boot) count(t *transaction, m message) {
	i := slices.IndexFunc(t.parts, func(v voter) bool { return v.service == m.service && !v.voted })
	switch {
	case i < 0:
	case m.outcome == keelwright.Aborted:
		b.abort(m.id, m.cause)
	default:
		t.parts[i].voted = true
		if t.awaited--; t.awaited == 0 {
			b.unsaved.add(decided{m.id, keelwright.Committed})
		}
	}
}

// abort tells at once. The record, which is for those who cannot reach this coordinator, goes with
// the next commit, and is left out if saves are far behind.
func (b *boot) abort(id keelwright.ID, cause keelwright.Cause) {
	b.tell(id, keelwright.Aborted, cause)
	b.unsaved.addLazily(decided{id, keelwright.Aborted}, maxInFlight)
}

func (b *boot) tell(id keelwright.ID, outcome keelwright.Outcome, cause keelwright.Cause) {
	b.outcomes[id] = outcome
	t := b.inFlight[id]
	if t == nil {
		return
	}
	delete(b.inFlight, id)
	m := message{kind: decision, id: id, outcome: outcome, cause: cause}
	b.sendIfConnected(t.client, m)
	for _, v := range t.parts {
		m.service = v.service
		b.sendIfConnected(v.peer, m)
	}
}

func (b *boot) sendIfConnected(p peer, m message) {
	if _, ok := b.peers[p]; ok {
		p.send(m)
	}
}

// inquire may leave a question unanswered: it will be asked again.
func (b *boot) inquire(a ask) {
	switch {
	case a.Tx.Epoch().Series != b.decisions.series():
		select {
		case b.pastAsks <- a:
		default:
		}
	case b.inFlight[a.Tx] == nil:
		if b.outcomes[a.Tx] == keelwright.Unknown {
			b.abort(a.Tx, keelwright.CauseAbandoned)
		}
		a.answer(b.outcomes[a.Tx])
	}
}

func (b *boot) answerForThePast(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case a := <-b.pastAsks:
			if outcome := b.decisions.past(ctx, a.Tx); outcome != keelwright.Unknown {
				b.loop.do(func() { a.answer(outcome) })
			}
		}
	}
}

// saveBatches is group commit: each save takes what was decided while the others were under way.
func (b *boot) saveBatches(ctx context.Context) error {
	for batch := range b.unsaved.batches(ctx, maxBatch) {
		if err := b.decisions.save(ctx, batch); err != nil {
			return err
		}
		b.loop.turn(func() {
			for _, d := range batch {
				if d.outcome == keelwright.Committed {
					b.tell(d.id, d.outcome, 0)
				}
			}
		})
	}
	return nil
}
