package admin

import (
	"context"
	"errors"
	"net"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	knownID    = keelwright.ID{1, 27: 2}
	someStatus = Status{Incarnation: "b", Serving: true, Peers: []Peer{{1, true, time.Millisecond}}, Committed: 1<<63 + 1}
	someTx     = Transaction{Epoch: "open", Coordinating: true, Votes: []Vote{{"yard", "waiting"}}}
)

type source struct{}

func (source) Status(context.Context) (Status, error) { return someStatus, nil }

func (source) Pending(context.Context, time.Duration) (Pending, error) { return Pending{}, nil }

func (source) Recent(Filter) Recent { return Recent{} }

func (source) Epochs(context.Context, string) (Epochs, error) { return Epochs{}, nil }

func (source) Commits(string, protocol.Epoch) (Commits, error) { return Commits{}, nil }

func (source) GiveUp(context.Context, [protocol.IDBytes]byte) error { return nil }

func (source) Force(context.Context, [protocol.IDBytes]byte, bool) error { return nil }

func (source) Trust(context.Context) (Trust, error) { return Trust{}, nil }

func (source) Layout(context.Context) (protocol.Layout, error) { return protocol.Layout{}, nil }

func (source) Amend(_ context.Context, change protocol.Layout) (protocol.Layout, error) {
	return change, nil
}

func (source) Transaction(_ context.Context, id [protocol.IDBytes]byte) (Transaction, error) {
	if id != knownID {
		return Transaction{}, errors.New("the disk has failed")
	}
	return someTx, nil
}

// serveOne starts acceptor 0 of three. Nothing listens for the others.
func serveOne(t *testing.T) *config.Authority { return serveFrom(t, source{}) }

func serveFrom(t *testing.T, src Source) *config.Authority {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	a := must(config.NewAuthority([]string{ln.Addr().String(), "127.0.0.1:1", "127.0.0.1:2"}))
	p := must(a.Acceptor(0, config.ServerSettings{Dir: "unused"}))
	served := make(chan error)
	go func() { served <- Serve(t.Context(), NewListener(ln), config.NewKeyring(p, time.Now), src) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return a
}

func TestViewsAndFailuresReachTheClient(t *testing.T) {
	client := must(NewClient(must(serveOne(t).Admin("on-call"))))
	answers := client.Status(t.Context())
	if !reflect.DeepEqual(answers[0].View, &someStatus) {
		t.Errorf("status: %+v", answers[0])
	}
	if down := answers[2]; down.Acceptor != 2 || down.View != nil || down.Error == "" {
		t.Errorf("an acceptor that is down: %+v", down)
	}
	if got := client.Transaction(t.Context(), knownID)[0]; !reflect.DeepEqual(got.View, &someTx) {
		t.Errorf("transaction: %+v", got)
	}
	if got := client.Transaction(t.Context(), keelwright.ID{})[0]; got.View != nil || !strings.Contains(got.Error, "the disk has failed") {
		t.Errorf("a failing source: %+v", got)
	}
	if got := askAll[Transaction](t.Context(), client, "/v1/tx/nonsense", nil)[0]; !strings.HasPrefix(got.Error, "400") {
		t.Errorf("a malformed id: %+v", got)
	}
}

// A hesitantSource refuses its first order.
type hesitantSource struct {
	source
	orders atomic.Int32
}

func (s *hesitantSource) Force(context.Context, [protocol.IDBytes]byte, bool) error {
	if s.orders.Add(1) == 1 {
		return errors.New("the acceptors may yet decide it")
	}
	return nil
}

func TestForceOutlastsAMomentsRefusal(t *testing.T) {
	client := must(NewClient(must(serveFrom(t, new(hesitantSource)).Admin("on-call"))))
	if err := client.order(t.Context(), client.profile.Acceptors[0], "/v1/tx/"+knownID.String()+"/force/aborted"); err != nil {
		t.Error(err)
	}
}

func TestOnlyAdminsAreAnswered(t *testing.T) {
	a := serveOne(t)
	for _, p := range []*config.Profile{must(a.Client("admin")), must(a.Service("admin")), must(a.Acceptor(1, config.ServerSettings{Dir: "unused"}))} {
		// Not through NewClient, which would refuse first.
		if got := askAll[Status](t.Context(), &Client{profile: p, keyring: config.NewKeyring(p, time.Now), seeds: p.Acceptors}, "/v1/status", nil)[0]; !strings.HasPrefix(got.Error, "403") {
			t.Errorf("the %s role: %+v", p.Identity.Role, got)
		}
	}
}

func TestConclude(t *testing.T) {
	accepted := &Transaction{Accepted: "0"}
	for name, c := range map[string]struct {
		views []*Transaction
		want  Verdict
	}{
		"no record is not an abort":      {[]*Transaction{{}, {}, nil}, Verdict{Outcome: "unknown"}},
		"accepted everywhere, no driver": {[]*Transaction{accepted, accepted, accepted}, Verdict{Outcome: "unknown", Orphaned: true}},
		"being driven":                   {[]*Transaction{accepted, &someTx}, Verdict{Outcome: "unknown", Coordinators: []uint16{1}, WaitingFor: []string{"yard"}}},
		"beyond every member":            {[]*Transaction{{Undecidable: true}, {Undecidable: true}}, Verdict{Outcome: "unknown", Undecidable: true}},
		"presumed, so a lookup may tell": {[]*Transaction{{Accepted: Presumed, Undecidable: true}}, Verdict{Outcome: "unknown", Orphaned: true, Presumed: true}},
		"forced":                         {[]*Transaction{{Undecidable: true}, {Accepted: Presumed, Undecidable: true, Forced: "aborted"}}, Verdict{Outcome: "unknown", Undecidable: true, Forced: "aborted"}},
		"the silent one may know":        {[]*Transaction{{Undecidable: true}, nil}, Verdict{Outcome: "unknown"}},
		"one knows":                      {[]*Transaction{accepted, &someTx, {Outcome: "committed"}}, Verdict{Outcome: "committed"}},
		"one has yet to expire it":       {[]*Transaction{{Outcome: "expired"}, {Outcome: "committed"}, {Outcome: "expired"}}, Verdict{Outcome: "committed"}},
		"one remembers why":              {[]*Transaction{{Outcome: "aborted"}, {Outcome: "aborted", Service: "yard", Reason: "full"}}, Verdict{Outcome: "aborted", Service: "yard", Reason: "full"}},
	} {
		var answers []Answer[Transaction]
		for i, view := range c.views {
			answers = append(answers, Answer[Transaction]{Acceptor: uint16(i), View: view})
		}
		if got := Conclude(answers); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
